package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The ports lie below the ephemeral range, so that no outgoing connection can
// take the port of a process while it is down.
const (
	defaultPort     = 7000
	claimPort       = 6899
	portsPerProcess = 4
	managersBelow   = 100 // the first manager's port is this far below the first node's
)

// address returns the first port of the i'th process of a role, counting from 0.
func (c *Config) address(role Role, i int) string {
	port := c.Port + i*portsPerProcess
	if role == Manager {
		port -= managersBelow
	}
	return net.JoinHostPort(c.Host, strconv.Itoa(port))
}

// ReserveHost picks a loopback address that no other cluster uses. Listening
// on an agreed port is the claim; closing gives it up.
func ReserveHost() (host string, claim net.Listener, err error) {
	for range 100 {
		host = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
		claim, err = net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(claimPort)))
		if err == nil {
			return host, claim, nil
		}
	}
	return "", nil, fmt.Errorf("found no free loopback address: %w", err)
}

// ErrPortTaken says that another program listens where a process was to.
var ErrPortTaken = errors.New("a port is taken")

func (p *Process) checkPorts() error {
	for port := range view.Port(portsPerProcess) {
		listener, err := net.Listen("tcp", port.At(p.Addr))
		if err != nil {
			return fmt.Errorf("%w: %s %s needs %s: %w", ErrPortTaken, p.Role, p.Name, port.At(p.Addr), err)
		}
		listener.Close()
	}
	return nil
}
