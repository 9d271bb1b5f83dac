// Package workload is the traffic of a game store: players who look at their
// wallets and inventories, buy items and save games. It measures how a store
// carries that traffic, and checks every answer against what it has sent.
//
// A run is Load, then Drive or Search, then Check. docs/run/benchmarks.md describes
// the traffic and the figures.
package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Workload is a set of players in a store, and the record of what was done to them.
// Call one of its methods at a time.
type Workload struct {
	config  Config
	store   Store
	players []Player // the most popular first, until the hot set moves
	draw    popularity
	saves   saveMaker
	created time.Time
	loading time.Duration // how long Load took
	lanes   uint64        // how many were ever opened, so that each has its own random numbers

	mu         sync.Mutex
	unresolved []*Op // writes that had no final reply when their lane closed
	wrong      int64
	examples   []string
}

// Load writes fresh players to the store. It retries until ctx ends.
func Load(ctx context.Context, store Store, config Config) (*Workload, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	for config.Seed == 0 {
		config.Seed = rand.Uint64N(1 << 48) // short, and exact in every JSON reader
	}
	w := &Workload{
		config:  config,
		store:   store,
		players: newPlayers(config, store),
		draw:    newPopularity(config),
		saves:   newSaveMaker(config),
		created: time.Now(),
	}
	if left := w.eachPlayer(ctx, "loading", (*Player).enrolment); left != "" {
		return nil, fmt.Errorf("loading players: %w; %s", context.Cause(ctx), left)
	}
	if w.wrong > 0 {
		return nil, errors.New("loading players: " + w.examples[0])
	}
	w.loading = w.now()
	return w, nil
}

// Change makes later calls reach the same cluster through another Store, and send other traffic
// to the same players. The parts of the config that describe the players must stay as they were.
func (w *Workload) Change(store Store, config Config) {
	config.Seed = w.config.Seed
	w.store, w.config = store, config
}

// Check waits for a final reply to every write, reads every player back, and
// gives the verdict on that and on every answer since Load. If ctx ends first,
// the ledger is not correct.
func (w *Workload) Check(ctx context.Context) Ledger {
	left := w.resolve(ctx)
	if left == "" {
		left = w.eachPlayer(ctx, "checking", (*Player).audit)
	}
	ledger := Ledger{
		Correct:    left == "" && w.wrong == 0,
		Wrong:      w.wrong,
		Examples:   w.examples,
		Unresolved: len(w.unresolved),
		Unfinished: left,
	}
	if left == "" {
		ledger.Players = len(w.players)
	}
	return ledger
}

// resolve sends the writes that are in doubt again, each with its own ID.
func (w *Workload) resolve(ctx context.Context) (left string) {
	doubtful := w.unresolved
	w.unresolved = nil
	left = w.newLane(nil).chores(ctx, func(yield func(*Op) bool) {
		for len(doubtful) > 0 && yield(doubtful[0]) {
			doubtful = doubtful[1:]
		}
	})
	w.unresolved = append(w.unresolved, doubtful...)
	return left
}

// chores carries out operations that are not measured, retrying reads as well
// as writes, and closes the lane. If ctx ends first, it says what stood in the way.
func (l *lane) chores(ctx context.Context, ops iter.Seq[*Op]) (left string) {
	const inFlight = 512 // about 4 MB
	finished := true
	for op := range ops {
		if finished = l.awaitRoom(ctx, inFlight); !finished {
			break
		}
		l.send(op)
	}
	finished = finished && l.awaitRoom(ctx, 1)
	obstacle := l.lastError
	l.close()
	switch {
	case finished:
		return ""
	case obstacle == "":
		return "no request had failed"
	}
	return "the last error was: " + obstacle
}

// eachPlayer carries out as chores the operations that plan lists for each player. Many players
// take several lanes, since a store could outrun one goroutine and its few open operations.
func (w *Workload) eachPlayer(ctx context.Context, stage string, plan func(*Player) []*Op) (left string) {
	const playersPerLane, mostLanes = 25_000, 8
	var mu sync.Mutex // for taken, and so that OnProgress hears one lane at a time
	taken := 0
	next := func() *Player {
		mu.Lock()
		defer mu.Unlock()
		if taken == len(w.players) {
			return nil
		}
		taken++
		w.progress(stage, taken, len(w.players))
		return &w.players[taken-1]
	}
	ops := func(yield func(*Op) bool) {
		for p := next(); p != nil; p = next() {
			for _, op := range plan(p) {
				op.begin(w)
				if !yield(op) {
					return
				}
			}
		}
	}
	obstacles := make([]string, min(1+len(w.players)/playersPerLane, mostLanes))
	var lanes sync.WaitGroup
	for i := range obstacles {
		l := w.newLane(nil)
		lanes.Go(func() { obstacles[i] = l.chores(ctx, ops) })
	}
	lanes.Wait()
	return cmp.Or(obstacles...)
}

func (w *Workload) progress(stage string, done, total int) {
	if w.config.OnProgress != nil {
		w.config.OnProgress(stage, done, total)
	}
}

// now is the clock of every time that an Op holds.
func (w *Workload) now() time.Duration { return time.Since(w.created) }

// convict records an answer that no correct store could have given.
func (w *Workload) convict(op *Op, complaint string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wrong++
	if len(w.examples) < maxExamples {
		w.examples = append(w.examples, fmt.Sprintf("%s of %s on chain %d, answered by %s at %s: %s",
			op.Kind, op.Player.Tag, op.Player.chain, op.Node, time.Now().Format("15:04:05.000"), complaint))
	}
}

func (w *Workload) leaveUnresolved(ops []*Op) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.unresolved = append(w.unresolved, slices.DeleteFunc(ops, func(op *Op) bool { return !op.Kind.IsWrite() })...)
}
