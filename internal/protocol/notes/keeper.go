package notes

import (
	"maps"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Keeper is one manager's side of M3, for one run of its process. The caller sends
// [Keeper.Outgoing] to each acceptor whenever it changes, and now and then, and passes
// each outcome to [Keeper.Record]. A Keeper is not safe for concurrent use.
type Keeper struct {
	managers  []string // the other ones
	acceptors map[Acceptor]*contact

	note      Note  // covers floor and disk
	floor     *Note // nil until enough acceptors have answered
	disk      Note  // the most that this disk has held
	synced    Note  // the most that a quorum is known to hold
	appointed Panel // the group and the witnesses that the managers have agreed on
}

// Acceptor names another manager or a witness. A node and a manager may have the same name.
type Acceptor = view.Arbiter

// contact is what an acceptor has said of our note.
type contact struct {
	answered bool // ever
	failing  bool // the last call
	lost     bool // by the operator's word, until it answers again
	held     Note // in its last answer
}

func (c *contact) up() bool          { return c.answered && !c.failing }
func (c *contact) hasAnswered() bool { return c.answered }

// NewKeeper starts from the term and the panel on the manager's own disk, which may be old or zero.
// That term counts toward the floor: an earlier run may have taken it from its floor, without the vote.
func NewKeeper(otherManagers []string, term uint64, panel Panel) *Keeper {
	k := &Keeper{managers: otherManagers, acceptors: map[Acceptor]*contact{}}
	for _, name := range otherManagers {
		k.acceptors[Acceptor{Name: name, Manager: true}] = new(contact)
	}
	k.raise(Note{Term: term, Panel: panel})
	k.advance()
	return k
}

// Note returns the manager's note, as far as it knows it yet.
func (k *Keeper) Note() Note { return k.note }

// Outgoing is the note to send. Until the floor is known it is zero, and so only
// reads: an old note would hide that an acceptor has lost the true one.
func (k *Keeper) Outgoing() Note {
	if k.floor == nil {
		return Note{}
	}
	return k.note
}

// Record takes the note that an acceptor holds, or nil if the call failed.
func (k *Keeper) Record(from Acceptor, held *Note) {
	c := k.acceptors[from]
	switch {
	case c == nil: // It has left the panel.
	case held == nil:
		c.failing = true
	default:
		*c = contact{answered: true, held: *held}
		if k.floor == nil {
			k.raise(*held)
		}
	}
	k.advance()
}

// Excuse takes the operator's word that a witness is lost. No quorum needs it from then on, unless it answers.
func (k *Keeper) Excuse(witness string) {
	if c := k.acceptors[Acceptor{Name: witness}]; c != nil && c.failing {
		c.lost = true
		k.advance()
	}
}

// Appoint names the witnesses to move to.
func (k *Keeper) Appoint(group string, witnesses []string) {
	k.appointed = Panel{Group: group, Witnesses: witnesses}
	k.advance()
}

// Stored is told of each term and entry, once it is on this manager's disk.
func (k *Keeper) Stored(note Note) {
	k.disk = k.disk.Merge(note)
	k.raise(note)
}

// Floor returns a note that covers all that this manager's earlier runs had a part in.
// Raft must not start until it is known.
func (k *Keeper) Floor() (floor Note, known bool) {
	if k.floor == nil {
		return Note{}, false
	}
	return *k.floor, true
}

// AtFloor reports whether the log has caught up with all that this manager ever held.
func (k *Keeper) AtFloor() bool { return k.floor != nil && !k.disk.Log.Less(k.floor.Log) }

// Synced reports whether a quorum holds this much, so that a Raft message may claim it.
func (k *Keeper) Synced(claim Note) bool {
	holds := func(c *contact) bool { return c.held.Covers(claim) }
	if k.quorum(holds, func(witnesses []*contact) bool { return most(witnesses, holds) }) {
		k.synced = k.synced.Merge(claim)
	}
	return k.synced.Covers(claim)
}

// Up reports whether an acceptor took the last note that it was sent.
func (k *Keeper) Up(a Acceptor) bool { return k.acceptors[a] != nil && k.acceptors[a].up() }

// Awaited returns the acceptors that do not answer, or none if those that do are enough.
func (k *Keeper) Awaited() (managers, witnesses []string) {
	if k.floor != nil && k.quorum((*contact).up, func(witnesses []*contact) bool { return most(witnesses, (*contact).up) }) {
		return nil, nil
	}
	managers = slices.DeleteFunc(slices.Clone(k.managers), func(name string) bool { return k.Up(Acceptor{Name: name, Manager: true}) })
	witnesses = slices.DeleteFunc(k.note.Panel.All(), func(name string) bool {
		c := k.acceptors[Acceptor{Name: name}]
		return c.up() || c.lost
	})
	return managers, witnesses
}

// quorum is every other manager, or one other manager and enough of the witnesses: during a
// change, both of the old and of the new. Any two quorums have an acceptor in common.
func (k *Keeper) quorum(counts func(manager *contact) bool, enough func(witnesses []*contact) bool) bool {
	managers, panel := k.contacts(k.managers, true), k.note.Panel
	if count(managers, counts) == len(managers) {
		return true
	}
	return count(managers, counts) > 0 && len(panel.Witnesses) > 0 &&
		enough(k.contacts(panel.Witnesses, false)) && enough(k.contacts(panel.Previous, false))
}

func (k *Keeper) advance() {
	if k.floor == nil && k.heardEnough() {
		k.floor = new(k.note)
		k.raise(Note{NextEpoch: max(k.note.NextEpoch, k.note.Panel.Epoch) + 1})
	}
	if k.floor != nil && k.Synced(Note{Panel: k.note.Panel, NextEpoch: k.note.NextEpoch}) {
		k.stepPanel()
	}
}

func (k *Keeper) heardEnough() bool {
	// Any acceptor's disk may be old too, so each gets its chance to say more than the rest.
	for _, c := range k.acceptors {
		if !c.answered && !c.failing {
			return false
		}
	}
	return k.quorum((*contact).hasAnswered, remember)
}

// remember reports whether enough of these witnesses have answered. One that has no
// note may have lost it, and counts only if there is nobody left to ask.
func remember(witnesses []*contact) bool {
	return most(witnesses, func(c *contact) bool { return c.held.Term > 0 }) || count(witnesses, (*contact).hasAnswered) == len(witnesses)
}

// stepPanel changes the witnesses in two steps, each once a quorum holds the last: write to the old and
// the new, and then let the old go. A restart that asks the old ones is thus pointed to the new.
func (k *Keeper) stepPanel() {
	panel := k.note.Panel
	switch {
	case panel.Previous != nil && panel.Epoch == k.floor.Panel.Epoch:
		// An earlier run began this change, and a later one may have begun another. Outnumber both.
	case panel.Previous != nil:
		panel.Previous = nil
	case k.appointed.Group != "" && (panel.Group == "" || !slices.Equal(panel.Witnesses, k.appointed.Witnesses)):
		panel = Panel{Group: k.appointed.Group, Witnesses: k.appointed.Witnesses, Previous: panel.Witnesses}
	default:
		return
	}
	panel.Epoch = k.note.NextEpoch
	k.raise(Note{Panel: panel, NextEpoch: panel.Epoch + 1})
}

// raise adds to the note, and makes the acceptors match its panel.
func (k *Keeper) raise(by Note) {
	epoch := k.note.Panel.Epoch
	if k.note = k.note.Merge(by); k.note.Panel.Epoch == epoch {
		return
	}
	witnesses := k.note.Panel.All()
	maps.DeleteFunc(k.acceptors, func(a Acceptor, _ *contact) bool { return !a.Manager && !slices.Contains(witnesses, a.Name) })
	for _, name := range witnesses {
		if a := (Acceptor{Name: name}); k.acceptors[a] == nil {
			k.acceptors[a] = new(contact)
		}
	}
}

// contacts leaves out the witnesses that are lost.
func (k *Keeper) contacts(names []string, managers bool) (found []*contact) {
	for _, name := range names {
		if c := k.acceptors[Acceptor{Name: name, Manager: managers}]; !c.lost {
			found = append(found, c)
		}
	}
	return found
}

// most holds of an empty list, which stands for no change under way, or for witnesses that are all lost.
func most(contacts []*contact, match func(*contact) bool) bool {
	return len(contacts) == 0 || count(contacts, match) > len(contacts)/2
}

func count(contacts []*contact, match func(*contact) bool) (n int) {
	for _, c := range contacts {
		if match(c) {
			n++
		}
	}
	return n
}
