package chain

import "github.com/tallow-arcade/picket/internal/model/view"

// summary is the part of a Report that changes without a new view, in a form
// that is cheap to compare on every tick.
type summary struct {
	silent, slow uint64 // by index in mates
	slowDisk     bool
	stranded     string
	writable     bool
	restoring    bool
	level        bool
	logKnown     bool
}

func (r *Replica) summarize() summary {
	var s summary
	tooLate := slowLateness
	if r.isMember() {
		if !r.isOpen() { // Once it is, every member is level, whatever a delayed Want may say.
			s.stranded = r.strandedMate()
		}
		s.restoring = r.sealed && !r.sealUnknown
		s.writable = r.isHead() && !r.sealed && r.blockage() == "" && r.now < r.majorityDeadline()
	} else {
		// A learner's log grows all the time, and only a recovery waits for word of it.
		s.level, s.logKnown = r.mayJoin(), !r.learning && r.mayOfferLog()
		if !r.learning {
			return s
		}
		tooLate = unsteadyLateness
	}
	s.slowDisk = r.host.SlowDisk()
	for i := range r.mates {
		switch m := &r.mates[i]; {
		case m.silent(r.beats):
			s.silent |= 1 << i
		case m.slowDisk && r.isMember() || m.lateness >= tooLate:
			s.slow |= 1 << i
		}
	}
	return s
}

// mayOfferLog waits for the gaps too, since C3 may make a member of this replica, and its log would then be cut (C7).
func (r *Replica) mayOfferLog() bool {
	return !r.replacing && r.log.synced == r.log.last().Seq && r.knowsGaps() && !r.hasStrandedKeys() && !r.isNamesake()
}

func (r *Replica) reportChanges() {
	if s := r.summarize(); s != r.reported {
		r.reported = s
		r.host.Changed()
	}
}

// Report is the replica's evidence for the manager (M2).
func (r *Replica) Report(now Time) view.Report {
	r.glance(now)
	s := r.summarize()
	if r.resting && s != r.reported { // A pause has ended its lease. The manager must hear when that is back.
		r.reported = s
		r.wake()
	}
	report := view.Report{
		Chain: r.chain, Incarnation: r.incarnation, View: r.view.Number, Opened: r.opened,
		Writable: s.writable, Restoring: s.restoring, Level: s.level, Copy: r.copying, CopyFrom: r.copyingFrom, Diverged: r.diverged(),
	}
	report.Exited = r.exitedMates()
	if r.tenure.Epoch() != 0 && r.ownsTenure() {
		report.Tenure = new(r.tenure)
	}
	if !r.isMember() && r.mayOfferLog() {
		report.Log = new(r.log.last())
	}
	if r.isLearner() && r.behind > 0 {
		report.Behind, report.Gained = r.behind, r.gain.bytes
	}
	report.Stranded = s.stranded
	if s.slowDisk {
		report.Slow = append(report.Slow, r.node)
	}
	for i, m := range r.mates {
		if s.silent&(1<<i) != 0 {
			report.Silent = append(report.Silent, m.Node)
		}
		if s.slow&(1<<i) != 0 {
			report.Slow = append(report.Slow, m.Node)
		}
	}
	return report
}

// Status describes the replica to people and tools.
func (r *Replica) Status(now Time) Status {
	r.glance(now)
	return Status{
		View: uint64(r.view.Number), Role: r.role(), Lease: r.hasLease(),
		Committed: uint64(r.log.committed), Uncommitted: int(r.log.last().Seq - r.log.committed),
		Answered: r.answersGiven, Standstills: r.standstills, Patience: max(r.movingUntil()-r.now, 0),
	}
}

func (r *Replica) role() Role {
	switch {
	case r.isHead():
		return Head
	case r.isTail():
		return Tail
	case r.isMember():
		return Middle
	case r.learning:
		return Learner
	}
	return None
}
