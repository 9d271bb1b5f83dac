package cli

import (
	"cmp"
	"fmt"
	"net"
	"strings"
)

// listenAddr is the flag --listen.
type listenAddr struct{ host, port string }

func (a *listenAddr) UnmarshalText(text []byte) (err error) {
	a.host, a.port, err = splitAddr(strings.TrimSpace(string(text)))
	return err
}

func (a listenAddr) String() string { return net.JoinHostPort(a.host, a.port) }

// advertised returns the address at which others reach a process, given its --advertise.
func (a listenAddr) advertised(host string) (string, error) {
	host = cmp.Or(host, a.host)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("--listen %s names no address that others can dial; add --advertise HOST", a)
	}
	return net.JoinHostPort(host, a.port), nil
}
