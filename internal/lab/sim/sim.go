// Package sim runs the shipped chain, command, plan and notes code in a made-up world
// of faulty networks, disks and clocks, and checks the store's promises.
//
// A run has one goroutine and one source of randomness, so its seed replays it
// exactly. docs/design/simulator.md says what is modelled and what is not.
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"
)

// Options fix parts of the world that the seed would otherwise choose.
type Options struct {
	Nodes, Machines, Chains, Replicas int
	// Trace is told the story of the run. With Verbose it gets every message too.
	Trace   io.Writer
	Verbose bool
}

// Result is what one seed showed.
type Result struct {
	Seed      uint64
	Failure   *Failure // nil if every check passed
	Reached   Coverage
	Simulated time.Duration
	Events    uint64
	// Resumed is how long after the last fault ended every chain had taken a write.
	Resumed time.Duration
}

// Failure is the first check that a run failed.
type Failure struct {
	Check  Check
	At     time.Duration
	Detail string
}

func (f *Failure) Error() string {
	return fmt.Sprintf("at %v, not true that %s: %s", f.At, f.Check, f.Detail)
}

// Run plays one seed: a time of faults, and then a calm in which all must mend.
// Odd seeds go on to a second story, in a new world whose managers forget,
// and one in four of the others to one whose managers have their majority while nodes are gone for good, and then to one of old disks.
// Half of the others go on to the stories of the feed and of damaged logs, and the rest to two of an operator.
// One in eight ends with the story of restarts from most disks.
// One seed in 16 also has the story of the time of day, one in 32 that of shared clocks, one in 128 each those of splits and merges and of a late mount,
// one in 256 each those of their setbacks, of a namesake and of a rare case, and one in 64 each those of three regions and of a chain's end,
// and one in eight that of managers that are rolled back.
func Run(seed uint64, options Options) Result {
	w := newWorld(seed, 0, options)
	first := w.play(func() {
		w.playPipelines(seed)
		w.boot()
		w.injectFaults(faults)
		w.calm()
	})
	if first.Failure == nil && seed%movingEvery == firstMovingSeed {
		w = newWorld(seed, movingStory, options)
		w.tracef("the story of splits and merges begins")
		w.result = first
		first = w.play(w.moving)
	}
	if first.Failure == nil && seed%setbacksEvery == firstSetbacksSeed {
		w = newWorld(seed, setbacksStory, options)
		w.tracef("the story of moves with setbacks begins")
		w.result = first
		first = w.play(w.movingWithSetbacks)
	}
	if first.Failure == nil && seed%endingEvery == firstEndingSeed {
		w = newWorld(seed, endingStory, options)
		w.tracef("the story of a chain's end begins")
		w.result = first
		first = w.play(w.endingAChain)
	}
	if first.Failure == nil && seed%namesakeEvery == firstNamesakeSeed {
		w = newWorld(seed, namesakeStory, options)
		w.tracef("the story of a chain's namesake begins")
		w.result = first
		first = w.play(w.meetingANamesake)
	}
	if first.Failure == nil && seed%rollBackEvery == firstRollBackSeed {
		w = newWorld(seed, rollBackStory, options)
		w.tracef("the story of managers that are rolled back begins")
		w.result = first
		first = w.play(w.rollingBack)
	}
	if first.Failure == nil && seed%asideEvery == firstAsideSeed && seed < asideSeeds {
		w = newWorld(seed, asideStory, options)
		w.tracef("the story of stepping aside begins")
		w.result = first
		first = w.play(w.steppingAside)
	}
	if seed%exitsEvery == firstExitsSeed {
		first = playExits(seed, options, first)
	}
	if first.Failure == nil && seed%128 == 29 {
		w = newWorld(seed, 171, options)
		w.tracef("the story of a disk that is mounted late begins")
		w.result = first
		first = w.play(w.mountingLate)
	}
	if first.Failure == nil && seed%256 == 93 {
		w = newWorld(seed, 172, options)
		w.tracef("the story of views that shrink and never open begins")
		w.result = first
		first = w.play(w.shrinkingUnopened)
	}
	if first.Failure == nil && seed%rareEvery == firstRareSeed {
		w = newWorld(seed, rareStory, options)
		w.tracef("the story of a rare case begins")
		w.result = first
		first = w.play(w.stagingARareCase)
	}
	if first.Failure == nil && seed%16 == 7 {
		w = newWorld(seed, 9, options)
		w.tracef("the story of the time of day begins")
		w.result = first
		first = w.play(w.keepingTime)
	}
	if first.Failure == nil && seed%32 == 13 {
		w = newWorld(seed, sharedClocksStory, options)
		w.tracef("the story of shared clocks begins")
		w.result = first
		first = w.play(w.sharingClocks)
	}
	if first.Failure == nil && seed%64 == 11 {
		w = newWorld(seed, 41, options)
		w.tracef("the story of three regions begins")
		w.result = first
		first = w.play(w.spanningRegions)
	}
	if first.Failure == nil && seed%4 == 2 {
		w = newWorld(seed, 4, options)
		w.tracef("the story of the feed and of erasing begins")
		w.result = first
		if first = w.play(w.followingAndErasing); first.Failure != nil {
			return first
		}
		w = newWorld(seed, 36, options)
		w.tracef("the story of damaged logs begins")
		w.result = first
		if first = w.play(w.spoiling); first.Failure != nil || seed%8 != 2 {
			return first
		}
		w = newWorld(seed, 20, options)
		w.tracef("the story of restarts from most disks begins")
		w.result = first
		if first = w.play(w.restartingFromMost); first.Failure != nil || seed%32 != 2 {
			return first
		}
		w = newWorld(seed, 37, options)
		w.tracef("the story of logs that give way behind a cut begins")
		w.result = first
		return w.play(w.givingWayBehindACut)
	}
	if first.Failure == nil && seed%8 == 4 {
		w = newWorld(seed, 5, options)
		w.tracef("the story of an operator begins")
		w.result = first
		if first = w.play(w.operating); first.Failure != nil {
			return first
		}
		w = newWorld(seed, 6, options)
		w.tracef("the story of changing sizes begins")
		w.result = first
		return w.play(w.resizing)
	}
	if first.Failure != nil {
		return first
	}
	w = newWorld(seed, 1, options)
	w.result = first
	if seed%2 == 0 {
		w.tracef("the second story begins, in which nodes are gone for good")
		if first = w.play(w.resuming); first.Failure != nil {
			return first
		}
		w = newWorld(seed, 7, options)
		w.tracef("the story of old disks begins")
		w.result = first
		return w.play(w.relapsing)
	}
	w.tracef("the second story begins, in which managers forget")
	return w.play(w.forgetting)
}

// play turns a failed check, and any other panic, into the run's result.
func (w *world) play(story func()) Result {
	func() {
		defer func() {
			if p := recover(); p != nil && w.result.Failure == nil {
				w.result.Failure = &Failure{NoPanic, w.now, fmt.Sprintf("%v\n%s", p, debug.Stack())}
			}
		}()
		story()
		w.relapsed = false // What clients were told before that must still be right.
		w.checkLedgers()
		w.checkLinearizable()
	}()
	w.result.Simulated += w.now
	return w.result
}
