package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// Purpose says what a connection to a node's peer port is for.
type Purpose byte

const (
	Messages Purpose = 'm' // one node's messages to another's replicas
	Snapshot Purpose = 's' // a request for a copy of a chain
	Supply   Purpose = 'd' // a request for what damage has taken (D2)
	Forward  Purpose = 'f' // clients' requests that reached the wrong node
	Witness  Purpose = 'w' // a manager's notes (M3)
	Arbiter  Purpose = 'a' // asks for promises, and bars (L6)
	Views    Purpose = 'v' // a request for the views that are newer than the caller's (V3)
	Operator Purpose = 'o' // backup, restore and verify; the only purpose open to an admin
)

// WireVersion changes when a process could misread an older one's bytes.
const WireVersion = 5

const (
	magic           = "picket"
	greetingTimeout = 5 * time.Second
)

// Greet opens a connection to a peer port.
func Greet(conn net.Conn, purpose Purpose) error {
	_, err := conn.Write(append([]byte(magic), WireVersion, byte(purpose)))
	return err
}

// ReadGreeting is the other side of Greet.
func ReadGreeting(conn net.Conn) (Purpose, error) {
	var greeting [len(magic) + 2]byte
	conn.SetReadDeadline(time.Now().Add(greetingTimeout))
	defer conn.SetReadDeadline(time.Time{})
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return 0, err
	}
	if string(greeting[:len(magic)]) != magic {
		return 0, errors.New("not a Picket process; clients belong on a node's first two ports")
	}
	if version := greeting[len(magic)]; version != WireVersion {
		return 0, fmt.Errorf("it speaks wire version %d and this process speaks %d; run the same release on both", version, WireVersion)
	}
	return Purpose(greeting[len(magic)+1]), nil
}
