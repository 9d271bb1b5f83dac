// Package history records what clients send and get back, and checks the record
// against the store's promises.
//
// A Probe keeps one account on each chain: a balance, and a hash with a receipt
// for each request that changed it. Amounts are large random numbers, so a
// balance names the exact set of requests behind it, and a read that was stale
// or rolled back cannot pass for a good one.
//
// It also has a trader on each chain, whose transfers make up a Market.
//
// The package shares no code with the store's client or server, so that a
// mistake of theirs cannot hide itself.
package history

import (
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Time is nanoseconds since 1970.
type Time int64

var origin = time.Now()

// Now reads the time of day once, when the program starts, and counts on from
// there, so that a step of the clock does not disturb a recording.
func Now() Time { return Time(origin.UnixNano()).Add(time.Since(origin)) }

func (t Time) Add(d time.Duration) Time { return t + Time(d) }
func (t Time) Sub(o Time) time.Duration { return time.Duration(t - o) }
func (t Time) String() string           { return time.Unix(0, int64(t)).Format("15:04:05.000000") }

// Op is one request to one node, and what came of it.
type Op struct {
	Kind   Kind         `json:"kind"`
	Chain  view.ChainID `json:"chain"`
	Node   string       `json:"node"` // its first port
	Call   Time         `json:"call"`
	Return Time         `json:"return"`

	Request `json:"request,omitzero"`
	// Again says that the request had been sent before.
	Again bool `json:"again,omitempty"`

	Outcome  Outcome          `json:"outcome"`
	Balance  int64            `json:"balance,omitempty"`
	Receipts map[string]int64 `json:"receipts,omitempty"` // an Audit's: amounts by request ID
	Page     *Page            `json:"page,omitempty"`
	Names    []string         `json:"names,omitempty"` // of the chain's tenant
	Error    string           `json:"error,omitempty"`

	// Before and After are set for some ops.
	Before *Sight `json:"before,omitempty"`
	After  *Sight `json:"after,omitempty"`

	widened time.Duration // by Merge, at both ends together
}

// took is how long the op lasted by the clock that timed it, which needs no allowance.
func (op *Op) took() time.Duration { return op.Return.Sub(op.Call) - op.widened }

// Request is a TXN that changes the balance by Amount, unless that would overdraw it.
type Request struct {
	ID     string `json:"id"`
	Amount int64  `json:"amount"`
}

// Kind says what an Op asked for.
type Kind string

const (
	Read  Kind = "read"
	Write Kind = "write"
	// Peek is a write that changes nothing and returns the balance, which the
	// head may have taken from uncommitted state (W4).
	Peek Kind = "peek"
	// Audit reads all the receipts.
	Audit Kind = "audit"

	// Feed reads a page of the change feed. The others are about the chain's tenant: see erase.go.
	Feed   Kind = "feed"
	Rename Kind = "rename"
	Erase  Kind = "erase"
	Export Kind = "export"
)

// Outcome says how an Op ended.
type Outcome string

const (
	OK      Outcome = "ok"
	Refused Outcome = "refused" // the balance was too low
	Erased  Outcome = "erased"

	TryAgain Outcome = "tryagain"
	Moved    Outcome = "moved"
	NoSpace  Outcome = "nospace"
	Unsent   Outcome = "unsent" // the node could not be dialled

	InDoubt    Outcome = "indoubt"
	Unanswered Outcome = "unanswered"
	Unexpected Outcome = "unexpected" // a reply that the store should never give
)

// Final reports whether the request was served.
func (o Outcome) Final() bool { return o == OK || o == Refused || o == Erased }

// Void reports whether the attempt certainly had no effect.
func (o Outcome) Void() bool { return o == TryAgain || o == Moved || o == NoSpace || o == Unsent }

// Sight is a node's answer to PICKET VIEW.
type Sight struct {
	Process string       `json:"process"`         // differs after a restart
	Chain   view.ChainID `json:"chain,omitempty"` // that has the account now
	View    view.Number  `json:"view"`
	Role    string       `json:"role"`
	Lease   bool         `json:"lease"`
}

func (op Op) String() string {
	what := string(op.Kind)
	if op.Kind == Write {
		what = fmt.Sprintf("write %s (%+d)", op.ID, op.Amount)
	} else if op.Page != nil {
		what += " from " + op.Page.From
	} else if op.ID != "" {
		what += " " + op.ID
	}
	result := fmt.Sprint(op.Outcome, " ", op.Error)
	if op.Outcome == OK && (op.Kind == Rename || op.Kind == Export) {
		result = fmt.Sprintf("names %q", op.Names)
	} else if op.Outcome == OK && (op.Kind == Read || op.Kind == Write || op.Kind == Peek) {
		result = fmt.Sprint("balance ", op.Balance)
	}
	return fmt.Sprintf("chain %d, %s at %s, %v to %v: %s", op.Chain, what, op.Node, op.Call, op.Return, result)
}
