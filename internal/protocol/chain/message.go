package chain

import (
	"cmp"
	"time"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Kind says what a Message is. The values are part of the wire format.
type Kind uint8

// The kinds of message, with the fields that each uses.
const (
	News        Kind = iota + 1 // the view (V3), NearlyFull and Exhausted (W8)
	Ask                         // for a promise (L1): ID, Asked, Lease, Term, perhaps TimeOfDay; with no Lease, only for the Commit (C7)
	Grant                       // ID, Asked, Lease, Promised, Term, SlowDisk, NearlyFull, Exhausted, Cold, Commit, TimeOfDay, TrustedTime, DoubtFor
	HandBack                    // the sender's incarnation is over (L3)
	Append                      // to a member that the sender feeds (W2): Entries, Last; in a line, Mark too (W3)
	Want                        // to the feeder, for what the sender lacks (V4): Last, Matched
	Commit                      // from the tail to all (W4): Commit
	Question                    // to the tail (R2): ID, Asked, Reads
	Answer                      // ID, Asked, Commit, Still
	AskMajority                 // from the head, to be relayed to the manager (W5): ID
	Majority                    // ID
	Fetch                       // from a learner (C1): Last, Matched, MaxBytes
	Feed                        // Entries, Last, Matched, Commit, TooFar; ID counts the bytes that the sender has applied
	PairAsk                     // for all standing promises (L9): ID, Asked, Lease; From is the process; with no Lease, a probe (M10)
	PairGrant                   // as a Grant, without Promised, Cold and Commit
	Withdraw                    // Chain's promise no longer stands (L10): ID is the term that ends, and Term the next
	Mark                        // to the tail of a star (W3): Mark
)

// Echo is for no replica, but for the node's echo.Watch (A1), from format 11 on. Its Entries are one, whose value is the echo.
const Echo Kind = 32

// IsForPair reports whether the message is for the node's Pairs, and not for a replica.
func (m *Message) IsForPair() bool { return m.Kind >= PairAsk && m.Kind <= Withdraw }

// Message goes from one replica to another of the same chain.
type Message struct {
	Kind     Kind
	Chain    view.ChainID
	From, To view.Incarnation
	// View is the number of the sender's newest view. NewView is that view in
	// full, unless the receiver is known to have it.
	View    view.Number
	NewView *view.View

	ID    uint64 // pairs an answer with its question
	Asked Time   // on the asker's clock, and only the asker reads it
	Lease Time   // how long the promise is to last (L7)
	Term  uint64 // in which the promise stands (L9); in an Ask, the process that it is to stand to; else 0
	Reads uint32 // the dirty reads that the asker has had since its last question
	Still Time   // the tail commits nothing more until this long after the question came (R6)

	TimeOfDay time.Duration // since 1970, on the sender's own clock (E1)
	// These are the time that the sender trusts, and for how much longer it doubts a jump away from that.
	TrustedTime, DoubtFor time.Duration

	Entries  []kv.Entry
	Last     view.Position // where the sender's log ends; in a Feed, its committed part
	Matched  view.Position // up to where the two logs are known to agree
	Mark     view.Seq      // the durable mark
	Commit   view.Seq      // the commit point
	MaxBytes int           // of the entries that are asked for; 0 for a full message

	Promised   bool // unset for a learner, which only checks that it is heard
	SlowDisk   bool
	NearlyFull bool
	// Exhausted adds that half of its reserve is gone too.
	Exhausted bool
	Cold      bool // the sender has yet to load the chain's keys
	TooFar    bool // the logs do not meet, so the learner needs a snapshot

	// Opening says that the sender's view has yet to open, or a step of a move to commit, which requests may be waiting for.
	// It is for the sender's own link, and is not sent.
	Opening bool
}

// Room returns how many bytes of entries the answer to a Fetch or a Want should have. It has one entry at least.
func (m *Message) Room() int { return min(cmp.Or(m.MaxBytes, MaxMessageBytes), MaxMessageBytes) }

func (r *Replica) send(to *mate, m Message) {
	r.post(to.Node, to.Incarnation, to.knowsView, &m)
}

func (r *Replica) reply(node string, to *Message, m Message) {
	r.post(node, to.From, to.View, &m)
}

// isOpening is what Message.Opening says.
func (r *Replica) isOpening() bool { return !r.isOpen() || r.lastStep > r.log.applied.Seq }

func (r *Replica) post(node string, to view.Incarnation, knowsView view.Number, m *Message) {
	m.Chain, m.From, m.To, m.View = r.chain, r.incarnation, to, r.view.Number
	m.Opening = r.isOpening()
	// A retired chain's last view comes only by the map. A peer would take it for malformed, and drop the link that all chains share.
	if knowsView < r.view.Number && len(r.view.Members) > 0 {
		m.NewView = r.view
	}
	r.host.Send(node, *m)
}
