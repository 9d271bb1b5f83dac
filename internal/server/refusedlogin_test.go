package server

import (
	"strings"
	"testing"
)

func TestARefusedLoginLeavesNoUser(t *testing.T) {
	asTenants(t, func(t *testing.T, _ *cluster, as func(string) *client) {
		for _, login := range []string{
			"AUTH t2 wrong", "AUTH", "AUTH t2 p more", "HELLO 2 AUTH t2 wrong", "HELLO 4 AUTH t2 p", "HELLO 2 AUTH t2",
			wire("HELLO", "2", "AUTH", "t2", "p", "SETNAME", "shop 2"),
		} {
			as("t1").send(login, "SET t1:{b} 0", "ACL WHOAMI").want("-...", "-NOAUTH...", "-NOAUTH...").
				send("AUTH t1 p", "EXISTS t1:{b}").want("+OK", ":0")
		}
		as("t1").send("HELLO 4", "ACL WHOAMI").want("-NOPROTO...", "$2 t1") // That is no login.
		as("t1").send("MULTI", "SET t1:{b} 0", "AUTH t2 p", "EXEC", "GET t1:{b}", "AUTH t1 p", "EXISTS t1:{b}").
			want("+OK", "+QUEUED", "-ERR...", "-EXECABORT...", "-NOAUTH...", "+OK", ":0")
	})
}

func TestALoginThatIsTooLargeLeavesNoUser(t *testing.T) {
	asTenants(t, func(t *testing.T, _ *cluster, as func(string) *client) {
		password := strings.Repeat("p", 6<<20)
		for _, login := range []string{wire("AUTH", "t2", password), wire("HELLO", "2", "AUTH", "t2", password)} {
			as("t1").send(login, "SET t1:{b} 0").want("-ERR request exceeds...", "-NOAUTH...")
		}
	})
}
