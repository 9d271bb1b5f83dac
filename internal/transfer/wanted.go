package transfer

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
)

// A delivery that finds its goods held waits for their refund (T3). It gives up after command.AwayPatience only if it keeps
// others waiting: for its place in the window, or for the goods that it holds itself, as two swaps may do to each other.
// Deliveries that want those goods come to the head that carries it, so its courier can tell.

const (
	// longestWait outlasts a failover of the holder's other chain. That chain may stay down, and the delivery must still end.
	longestWait = 15 * time.Second
	// wantedFor outlasts the pause between two tries of a delivery.
	wantedFor = 2 * longestPause
)

// wanted has the goods for which deliveries to this node are waiting, and when one last asked.
type wanted struct {
	mu    sync.Mutex
	goods map[string]time.Time
}

func (w *wanted) add(goods string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.goods == nil {
		w.goods = map[string]time.Time{}
	}
	w.goods[goods] = time.Now()
}

func (w *wanted) anyOf(goods []string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(goods, func(g string) bool { return !w.goods[g].IsZero() })
}

func (w *wanted) forgetOld() {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.goods, func(_ string, asked time.Time) bool { return time.Since(asked) > wantedFor })
}

// Receive returns what to hand to a head in place of w, which runs a delivery.
func (c *Courier) Receive(request *command.Request, w chain.Write) chain.Write {
	return &arrival{Write: w, request: request, wanted: &c.wanted}
}

type arrival struct {
	chain.Write
	request *command.Request
	wanted  *wanted
}

func (a *arrival) Execute(state kv.Reader, turn kv.Turn) kv.Batch {
	effects := a.Write.Execute(state, turn)
	if goods, waits := a.request.HeldGoods(); waits {
		a.wanted.add(goods)
	}
	return effects
}
