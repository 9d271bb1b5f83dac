package server

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/server/auth"
)

const backEnd, outsider = "127.0.0.1", "127.0.0.2"

// guardedNode starts a node whose password, "secret", takes a while to
// check, as a real one does. It returns a way to connect from a given address.
func guardedNode(t *testing.T, maxClients int) func(from string) *client {
	line := userLine("default", auth.ReadWrite, "secret", 200_000)
	users, err := loadUsers(t, line)
	if err != nil {
		t.Fatal(err)
	}
	addr := newCluster(t, Options{Users: users, MaxClients: maxClients}).listen("a")
	return func(from string) *client {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		socket, err := dialer.Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		return newClient(t, socket)
	}
}

// guess sends n wrong passwords side by side. Once the first is answered, it returns the running count of answers.
func guess(connect func(string) *client, from string, n int) *atomic.Int64 {
	var answered atomic.Int64
	first := make(chan struct{})
	for i := range n {
		client := connect(from).send(fmt.Sprint("AUTH guess", i))
		go func() {
			if client.reply(); answered.Add(1) == 1 {
				close(first)
			}
		}()
	}
	<-first
	return &answered
}

func TestWrongPasswordsDoNotLockOthersOut(t *testing.T) {
	for name, attack := range map[string]struct{ from, request string }{
		"one wrong password, from the same host": {backEnd, "AUTH stale"},
		"many wrong passwords":                   {outsider, "AUTH guess#"},
		"no password at all":                     {backEnd, "PING"},
	} {
		t.Run(name, func(t *testing.T) {
			connect := guardedNode(t, 50)
			early := connect("127.0.0.3").send("AUTH secret").want("+OK")
			for i := range 500 {
				attacker := connect(attack.from)
				fmt.Fprintln(attacker.socket, "PING")
				attacker.reply() // The node has now seen this connection before the next.
				fmt.Fprintln(attacker.socket, strings.ReplaceAll(attack.request, "#", fmt.Sprint(i)))
			}
			connect(backEnd).send("AUTH secret", "PING").want("+OK", "+PONG")
			early.send("PING").want("+PONG")
		})
	}
}

func TestClientsThatHaveLoggedInKeepTheirSlots(t *testing.T) {
	connect := guardedNode(t, 1)
	first := connect(backEnd).send("AUTH secret").want("+OK")
	connect(backEnd).want("-ERR max number of clients reached")
	first.send("PING").want("+PONG")
}

// If the right password were answered ahead of the wrong ones, a guesser would not have to wait for those.
//
//ci:long
func TestARightGuessWaitsBehindTheWrongOnes(t *testing.T) {
	for _, from := range []string{outsider, backEnd} {
		t.Run(from, func(t *testing.T) {
			connect := guardedNode(t, 0)
			connect(backEnd).send("AUTH secret").want("+OK")
			const guesses = 12
			answered := guess(connect, from, guesses)
			reply := connect(from).send("AUTH secret").reply()
			if n := answered.Load(); reply == "+OK" && n < guesses/2 {
				t.Errorf("the right password was confirmed when only %d of %d earlier guesses had been paid for", n, guesses)
			}
		})
	}
}

func TestAGuesserDoesNotHoldUpAnotherHostsPool(t *testing.T) {
	connect := guardedNode(t, 0)
	connect(backEnd).send("AUTH secret").want("+OK")
	const guesses = 50
	answered := guess(connect, outsider, guesses)
	for range guesses {
		connect(backEnd).send("AUTH secret").want("+OK")
	}
	if answered.Load() == guesses {
		t.Error("the logins waited for the guesses")
	}
}
