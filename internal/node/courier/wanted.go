package courier

import (
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// A delivery that finds its goods held waits for their refund (T3). It holds goods itself, so transfers can wait for each other
// in a ring, as two swaps do. So it gives way at once if an older transfer is waiting for what it holds. The youngest of any ring
// is in that position, and a new head needs no memory of how long it has waited. Deliveries that want a transfer's goods come
// to the head that carries it, so its courier can tell.
//
// If only younger ones wait for its goods, or its lane has no room for it to wait, it gives up after command.AwayPatience.
// A younger one may be about to give way, and both must not. So it counts only once it has been told to wait since this
// delivery began to, and has then asked to wait again.

const (
	// longestWait outlasts a failover of the holder's other chain. That chain may stay down, and the delivery must still end.
	longestWait = 15 * time.Second
	// wantedFor outlasts two tries of a delivery and the pause between them, even between regions, where a try can take a second.
	wantedFor = 6 * longestPause
)

// wanted has the deliveries to this node that are waiting for goods.
type wanted struct {
	mu      sync.Mutex
	wishes  map[command.Seniority]wish
	waiters map[string][]command.Seniority // by goods, oldest first
	// renewed has, by goods, the latest time at which a delivery was told to wait that has since been told so again.
	renewed map[string]time.Time
}

type wish struct {
	goods string
	asked time.Time
}

// note takes each try of a delivery that gets an answer.
func (w *wanted) note(who command.Seniority, goods string, waits bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	before, renewed := w.wishes[who], w.renewed[goods]
	w.forget(who)
	if !waits {
		return
	}
	if w.wishes == nil {
		w.wishes, w.waiters, w.renewed = map[command.Seniority]wish{}, map[string][]command.Seniority{}, map[string]time.Time{}
	}
	if before.goods == goods && before.asked.After(renewed) {
		renewed = before.asked
	}
	w.renewed[goods] = renewed
	place, _ := slices.BinarySearchFunc(w.waiters[goods], who, command.Seniority.Compare)
	w.wishes[who], w.waiters[goods] = wish{goods, time.Now()}, slices.Insert(w.waiters[goods], place, who)
}

func (w *wanted) forget(who command.Seniority) {
	old, found := w.wishes[who]
	if !found {
		return
	}
	delete(w.wishes, who)
	w.waiters[old.goods] = slices.DeleteFunc(w.waiters[old.goods], func(other command.Seniority) bool { return other == who })
	if len(w.waiters[old.goods]) == 0 {
		delete(w.waiters, old.goods)
		delete(w.renewed, old.goods)
	}
}

// anyOf reports whether any delivery has chosen since some time to go on waiting for a transfer's goods, and whether an older one waits.
func (w *wanted) anyOf(goods []string, holder command.Seniority, since time.Time) (byAny, byOlder bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, g := range goods {
		if waiters := w.waiters[g]; len(waiters) > 0 {
			byAny, byOlder = byAny || w.renewed[g].After(since), byOlder || waiters[0].Compare(holder) < 0
		}
	}
	return byAny, byOlder
}

func (w *wanted) forgetOld() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for who, wish := range w.wishes {
		if time.Since(wish.asked) > wantedFor {
			w.forget(who)
		}
	}
}

// Receive returns what to hand to a head in place of w, which runs a delivery.
func (c *Courier) Receive(request *command.Request, w chain.Write) chain.Write {
	return &arrival{Write: w, request: request, courier: c}
}

type arrival struct {
	chain.Write
	request *command.Request
	courier *Courier
	goods   string // for which it waits, if it does
	waits   bool
	beside  bool
}

func (a *arrival) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	effects := a.Write.Execute(state, turn)
	a.goods, a.waits = a.request.HeldGoods()
	a.beside = len(effects) > 0 && a.request.PaidBeside()
	return effects
}

func (a *arrival) Done(err error) {
	if err == nil {
		a.courier.wanted.note(a.request.Seniority(), a.goods, a.waits)
	}
	if err == nil && a.beside {
		a.courier.noteUnclaimed(a.request.Slot())
	}
	a.Write.Done(err)
}
