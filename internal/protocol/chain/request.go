package chain

import (
	"errors"
	"math"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Write is a client's request to the head. Writes run in the order given.
//
// Both methods may be called from inside the Replica, so they must not block or
// call back into it. They are never called at the same time.
type Write interface {
	// Execute runs the request against the newest state, committed or not, and
	// keeps the reply (W1). It returns the effects, which it must not touch again;
	// none, if the request changes nothing. It is called once, or if it spends the turn's
	// budget and so keeps nothing, once more with no limit (see LongWrite).
	Execute(state kv.Reader, turn kv.Turn) kv.Batch
	// Done is called once. With nil, the kept reply may go to the client (W4).
	Done(error)
}

// Read is a client's read that could not be answered at once.
type Read interface {
	// Keys returns the kv keys that it reads, or nil if it may read any.
	Keys() [][]byte
	// Arrived returns a time by which the read had reached this node, and every write
	// that it must see had committed. A later time is always safe, so it may be JustNow.
	Arrived() Time
	// Ready is called once, from inside the Replica, so it must not block or call
	// back. With a nil error, the caller reads the committed state, then or at
	// any later time, and answers if the Gate then confirms the ticket (R1).
	Ready(Ticket, error)
}

// JustNow stands for the time of arrival of a read whose caller has not looked at the clock. It is later
// than any real time, so the read never uses the answer to a question that has already been sent.
const JustNow Time = math.MaxInt64

// Ticket shows that a read was admitted. It is void once the replica has left the chain (R5).
type Ticket uint64

// TryAgain is the error for a request that certainly had no effect. It says why.
type TryAgain string

func (t TryAgain) Error() string { return "UNAVAILABLE " + string(t) }

const (
	ErrNoLease       TryAgain = "this replica has no lease on its view"
	ErrMemberMissing TryAgain = "a member of the chain is missing"
	ErrNoMajority    TryAgain = "the chain is missing a member and the manager has no majority"
	ErrChanging      TryAgain = "the chain is changing its view"
	ErrStalled       TryAgain = "the chain has committed nothing for over a second"
	ErrDamaged       TryAgain = "this replica's copy of the data is damaged, and is being fetched from another"
	ErrHalted        TryAgain = "the chain may have two histories, and waits for an operator"
	ErrRestoring     TryAgain = "the chain is being restored from a backup"
)

var (
	// ErrElsewhere says that the request had no effect, and belongs on another node.
	ErrElsewhere = errors.New("this replica does not serve the request")
	// ErrTooLarge says that the write had no effect, and never will.
	ErrTooLarge = errors.New("ERR request would write more than one entry can hold; split it up")
	// ErrInDoubt says that the write was logged, and may or may not commit (W4).
	ErrInDoubt = errors.New("INDOUBT the write may or may not have been applied; send it again with the same request ID")
)

// Status is what PICKET VIEW and the metrics show of a replica.
type Status struct {
	View      uint64
	Role      Role
	Lease     bool
	Committed uint64
	// Uncommitted counts the entries that are logged here but not known to be committed.
	Uncommitted int
	// Answered counts the questions that this replica has answered as the tail (R2).
	Answered uint64
	// Standstills counts the times that it has promised to commit nothing (R6).
	Standstills uint64
	// Patience is how much longer requests will outlast their deadlines, if the chain does nothing more (W7).
	Patience time.Duration
}

// Role is a replica's part in its chain. The only member of a chain is its head.
type Role string

const (
	Head    Role = "head"
	Middle  Role = "middle"
	Tail    Role = "tail"
	Learner Role = "learner"
	None    Role = "none"
)

// IsMember reports whether the role is a place in the view.
func (r Role) IsMember() bool { return r != Learner && r != None }
