package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Cuts are too dear to take every second, and there are none while a chain is down. So between them an archive
// keeps the recent changes too (B5). Each round of those is one file for all chains, which the next cut makes needless.

const recentFolder = "recent/"

func roundName(number int64) string { return fmt.Sprintf("%s%012d", recentFolder, number) }

// span is one chain's part of a round. A round's file is a stream of these, in gob.
type span struct {
	Chain    view.ChainID
	From, To view.Position
	Entries  []kv.Batch
	// Asked is on the command's clock. The span ends after every write that was acknowledged before it.
	Asked time.Time
}

// continues reports whether the span leads on from a position. It may begin earlier, since rounds take no notice of cuts.
func (s *span) continues(at view.Position) bool {
	return s.From.Compare(at) <= 0 && at.Compare(s.To) <= 0
}

// startAt drops the entries up to a position that the span continues. A span leaves out markers, so after several changes
// of view it may keep a few too many. That changes no row, since an effect says what a field ends up as.
func (s *span) startAt(at view.Position) {
	if s.From == at {
		return
	}
	later := int(s.To.Seq - at.Seq)
	if s.To.View > at.View {
		later--
	}
	s.From, s.Entries = at, s.Entries[len(s.Entries)-min(max(later, 0), len(s.Entries)):]
}

func (s *storage) rounds(ctx context.Context) ([]int64, error) {
	return s.numbered(ctx, recentFolder, "")
}

// eachSpan passes use the recent changes, oldest first.
func (s *source) eachSpan(ctx context.Context, use func(*span) error) error {
	rounds, err := s.storage.rounds(ctx)
	for _, number := range rounds {
		name := roundName(number)
		err := s.storage.getStream(ctx, name, Content{unlisted: true}, s.identities, func(stream io.Reader) error {
			for decoder := gob.NewDecoder(stream); ; {
				var next span
				if err := decoder.Decode(&next); err == io.EOF {
					return nil
				} else if err != nil || slices.ContainsFunc(next.Entries, func(b kv.Batch) bool { return !b.Valid() }) {
					return errors.Join(snapshot.ErrBad, err)
				} else if err := use(&next); err != nil {
					return err
				}
			}
		})
		if err == nil {
			continue
		} else if _, gone := s.storage.Attributes(ctx, name); gcerrors.Code(gone) != gcerrors.NotFound { // A new cut may have made it needless.
			return err
		}
	}
	return err
}

// trail follows one chain through the rounds.
type trail struct {
	at view.Position
	// skipped is the latest start of a span that did not lead on from there. While two archives run, their rounds are in no order.
	skipped view.Position
}

// follow reports whether the span leads on, and then leaves it only the entries that do.
func (t *trail) follow(next *span) bool {
	if next.continues(t.at) {
		next.startAt(t.at)
		t.at = next.To
		return true
	}
	if next.From.Compare(t.skipped) > 0 {
		t.skipped = next.From
	}
	return false
}

func (t *trail) gap(id view.ChainID) error {
	if t.skipped.Compare(t.at) <= 0 {
		return nil
	}
	return fmt.Errorf("the archive is damaged: %s lacks a file with changes of chain %d", recentFolder, id)
}

// checkRecent reads the rounds, which must lead on from the newest cut.
func (s *source) checkRecent(ctx context.Context) error {
	trails := make([]trail, len(s.Chains))
	for id, files := range s.Chains {
		trails[id].at = files.end()
	}
	err := s.eachSpan(ctx, func(next *span) error {
		if int(next.Chain) < len(trails) { // Otherwise a newer cut has brought the chain.
			trails[next.Chain].follow(next)
		}
		return nil
	})
	var gap error
	for id := range trails {
		gap = cmp.Or(gap, trails[id].gap(view.ChainID(id)))
	}
	if err != nil || gap == nil {
		return err
	}
	if cuts, err := s.storage.countCuts(ctx); err != nil || cuts > s.cuts { // A new cut has made the missing ones needless.
		return err
	}
	return gap
}

// tailer writes the rounds.
type tailer struct {
	*cluster
	storage *storage
	own     *ownership
	// undeleted has the rounds up to noted that may still be stored. Listing them for each pruning could take all of its time.
	undeleted []int64
	noted     int64
	// written is the newest round that is stored.
	written atomic.Int64
	// counted is the newest that has been counted.
	counted int64
	// lastCut has where each chain was at the archive's newest cut.
	lastCut atomic.Pointer[[]view.Position]

	// moved asks for a cut, since a chain has gained slots. The rounds take in a new chain only after its first cut.
	moved wait.Signal

	at       []view.Position
	failures []int // which picks each chain's member
	// silent has the nodes that have failed a round, and not answered since. A frozen one would hold up every round for all chains.
	silent  sync.Map
	probing sync.WaitGroup
}

func newTailer(ctx context.Context, c *cluster, own *ownership, cut []view.Position, nextRound int64) (*tailer, error) {
	s := own.storage
	t := &tailer{cluster: c, storage: s, own: own, moved: wait.NewSignal(), at: slices.Clone(cut), failures: make([]int, len(cut))}
	t.lastCut.Store(&cut)
	s.deleteUnfinishedRounds(ctx)
	earlier, err := s.rounds(ctx)
	if err == nil {
		t.counted, err = s.counted(ctx, roundsCount)
	}
	if err != nil {
		return nil, err
	}
	t.written.Store(slices.Max(append(earlier, t.counted, nextRound-1, 0)))
	t.undeleted, t.noted = earlier, t.written.Load()
	return t, t.count(ctx)
}

func (t *tailer) count(ctx context.Context) (err error) {
	if written := t.written.Load(); written > t.counted {
		if err = t.storage.count(ctx, roundsCount, t.counted, written); err == nil {
			t.counted = written
		}
	}
	return err
}

// run reports no failure, since the next cut meets the same trouble and does.
func (t *tailer) run(ctx context.Context, every time.Duration) {
	defer t.probing.Wait()
	for next := time.Now(); wait.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(every)
		for id, cut := range *t.lastCut.Load() {
			if id == len(t.at) {
				t.at, t.failures = append(t.at, cut), append(t.failures, 0)
			} else if cut.Compare(t.at[id]) > 0 {
				t.at[id] = cut
			}
		}
		if before := slices.Clone(t.failures); t.addRound(ctx) == nil && slices.Equal(before, t.failures) {
			continue
		}
		brief, cancel := context.WithDeadline(ctx, next)
		t.refresh(brief)
		cancel()
	}
}

var errNothingNew = errors.New("no chain has changed")

// lastRoundWithin is how long a stop waits for the storage.
const lastRoundWithin = 5 * time.Second

func (t *tailer) addRound(ctx context.Context) error {
	// A stop ends the fetching at once. But a round that is on its way to the storage may arrive, and must then be counted.
	storing, giveUp := context.WithCancel(context.WithoutCancel(ctx))
	defer giveUp()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastRoundWithin, giveUp) })()
	reached := slices.Clone(t.at)
	_, err := t.storage.putStream(storing, roundName(t.written.Load()+1), t.Recipients, func(w io.Writer) error {
		var mu sync.Mutex
		encoder := gob.NewEncoder(w)
		err := t.fetchAll(ctx, func(s *span) error {
			mu.Lock()
			defer mu.Unlock()
			reached[s.Chain] = s.To
			if slices.ContainsFunc(s.Entries, acquires) {
				t.moved.Wake()
			}
			return encoder.Encode(s)
		})
		if err != nil {
			return err
		} else if slices.Equal(reached, t.at) {
			return errNothingNew
		}
		return t.own.expect(storing)
	})
	switch {
	case err == nil:
		t.at = reached
		t.written.Add(1)
	case errors.Is(err, errExists): // It is a rival's, or one of ours that was in doubt. The next round has these changes again.
		t.written.Add(1)
	case !errors.Is(err, errNothingNew):
		return err
	}
	return t.count(storing)
}

// tailedNodes is how many nodes a round asks at a time.
const tailedNodes = 16

// fetchAll asks for each chain once, over one connection to each node. A chain that fails waits for the next round, and another member.
func (t *tailer) fetchAll(ctx context.Context, keep func(*span) error) error {
	asked := map[string][]view.ChainID{}
	for id, at := range t.at {
		chain := t.chain(view.ChainID(id))
		if chain.Retired || at == (view.Position{}) {
			continue
		}
		answering := slices.DeleteFunc(slices.Clone(chain.Members), t.isSilent)
		if len(answering) == 0 {
			t.failures[id]++
			continue
		}
		node := answering[(id+t.failures[id])%len(answering)]
		asked[node] = append(asked[node], view.ChainID(id))
	}
	var group errgroup.Group
	group.SetLimit(tailedNodes)
	for node, left := range asked {
		group.Go(func() (unkept error) {
			err := t.talk(ctx, node, func(l link) error {
				for ; len(left) > 0 && unkept == nil; left = left[1:] {
					s, err := l.span(left[0], t.at[left[0]])
					if _, refused := errors.AsType[*refusal](err); refused {
						t.failures[left[0]]++
					} else if err != nil {
						return err
					} else {
						unkept = keep(s)
					}
				}
				return nil
			})
			if err != nil {
				t.silent.Store(node, true)
				t.probing.Go(func() { t.probe(ctx, node) })
			}
			for _, id := range left {
				t.failures[id]++
			}
			return unkept
		})
	}
	return group.Wait()
}

func (t *tailer) isSilent(node string) bool {
	_, silent := t.silent.Load(node)
	return silent
}

// probe waits until a silent node answers, or is in no chain any more.
func (t *tailer) probe(ctx context.Context, node string) {
	defer t.silent.Delete(node)
	hasIt := func(chain control.ChainStatus) bool { return slices.Contains(chain.Members, node) }
	for slices.ContainsFunc(t.status.Load().Chains, hasIt) {
		_, err := t.ask(ctx, node, request{Action: actOldest})
		if _, refused := errors.AsType[*refusal](err); err == nil || refused || !wait.Sleep(ctx, 250*time.Millisecond) {
			return
		}
	}
}

func (l link) span(id view.ChainID, from view.Position) (*span, error) {
	s := &span{Chain: id, From: from, To: from, Asked: time.Now()}
	_, err := l.changes(request{Chain: id, From: from}, func(entries *snapshot.Reader) error {
		s.To = entries.Position
		return entries.Chunks(func(effects kv.Batch) error {
			s.Entries = append(s.Entries, bytes.Clone(effects))
			return nil
		})
	})
	return s, err
}

// forget deletes the rounds up to one that was stored before a cut began. Any that stays only takes room, and goes after the next cut.
func (t *tailer) forget(ctx context.Context, cut []view.Position, through int64) {
	t.lastCut.Store(&cut)
	for ; t.noted < through; t.noted++ {
		t.undeleted = append(t.undeleted, t.noted+1)
	}
	t.undeleted = slices.DeleteFunc(t.undeleted, func(number int64) bool {
		if number > through || ctx.Err() != nil {
			return false
		}
		err := t.storage.Delete(ctx, roundName(number))
		return err == nil || gcerrors.Code(err) == gcerrors.NotFound
	})
}
