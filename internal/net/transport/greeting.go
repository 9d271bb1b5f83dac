package transport

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
)

// Purpose says what a connection to a node's peer port is for.
type Purpose byte

const (
	Messages Purpose = 'm' // one node's messages to another's replicas
	Snapshot Purpose = 's' // a request for a copy of a chain
	Supply   Purpose = 'd' // a request for what damage has taken (D2)
	Forward  Purpose = 'f' // clients' requests that reached the wrong node
	Relay    Purpose = 'y' // a Forward connection to a third node, which the caller cannot reach
	Witness  Purpose = 'w' // a manager's notes (M3)
	Arbiter  Purpose = 'a' // asks for promises, and bars (L6)
	Views    Purpose = 'v' // a request for the views that are newer than the caller's (V3)
	Map      Purpose = 'p' // a request for the map, from a node that has no leader (V3)
	Move     Purpose = 'r' // a target's requests for a range of slots
	Top      Purpose = 't' // a manager's request for who is busiest
	Wakes    Purpose = 'k' // hints that streams have new entries
	Exit     Purpose = 'x' // proof that the caller's process has ended, from its watcher (L13)
	Operator Purpose = 'o' // backup, restore and verify; the only purpose open to an admin
)

const (
	magic           = "picket"
	greetingTimeout = 5 * time.Second
)

// Greet opens a connection to a peer port. The newest format stands where
// releases without levels had their version, so that they and this one refuse each other.
func Greet(conn io.Writer, purpose Purpose) error {
	_, err := conn.Write(append([]byte(magic), byte(format.Known.Newest), byte(purpose), byte(format.Known.Oldest)))
	return err
}

// ReadGreeting is the other side of Greet.
func ReadGreeting(conn net.Conn) (Purpose, error) {
	var greeting [len(magic) + 3]byte
	conn.SetReadDeadline(time.Now().Add(greetingTimeout))
	defer conn.SetReadDeadline(time.Time{})
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return 0, err
	}
	if string(greeting[:len(magic)]) != magic {
		return 0, errors.New("not a Picket process; clients belong on a node's first two ports")
	}
	newest, purpose, oldest := greeting[len(magic)], greeting[len(magic)+1], greeting[len(magic)+2]
	return Purpose(purpose), format.Known.Meet(format.Range{Oldest: format.Level(min(oldest, newest)), Newest: format.Level(newest)})
}
