package workload_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/lab/workload/wire"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// fake is a cluster of two chains on three nodes that share one state. It runs
// the real commands, and a test can stand between them and the client.
type fake struct {
	listeners []net.Listener

	mu       sync.Mutex
	conns    [3][]net.Conn // by node
	state    *kv.Memory
	meddle   func(*call) // nil for an honest cluster
	password string
	redis    bool // replicas are listed on their own ports
	failover bool // node 0 is in no chain
	calls    int
	enough   func() // called after each call
}

// A call is one data command. Whoever meddles sets its reply, or else the connection is dropped.
type call struct {
	fake   *fake
	node   int
	number int
	words  [][]byte
	reply  []byte
	silent bool // the connection stays open, and says no more
}

func (c *call) name() string  { return string(c.words[0]) }
func (c *call) isWrite() bool { return c.name() == "TXN" }
func (c *call) run()          { c.fake.state.Apply(c.runOn(c.fake.state)) }
func (c *call) refuse(err string) {
	c.reply = command.AppendError(nil, err)
}

// runOn sets the reply, and returns the effects without applying them.
func (c *call) runOn(state *kv.Memory) (effects kv.Batch) {
	var request command.Request
	if err := request.Parse(c.words); err != nil {
		c.refuse(err.Error())
		return nil
	}
	effects, c.reply = request.Execute(state, kv.Turn{}, command.RESP2, nil)
	return effects
}

func startFake(t *testing.T) *fake {
	f := &fake{state: kv.NewMemory()}
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { listener.Close() })
		f.listeners = append(f.listeners, listener)
	}
	for node, listener := range f.listeners {
		go func() {
			for {
				conn, err := listener.Accept()
				if err != nil {
					return
				}
				f.set(func() { f.conns[node] = append(f.conns[node], conn) })
				go f.serve(node, conn)
			}
		}()
	}
	return f
}

func (f *fake) serve(node int, conn net.Conn) {
	defer conn.Close()
	requests := resp.NewRequestReader(conn, 4<<20)
	for silent, known := false, false; ; {
		words, err := requests.Next()
		if err != nil || words == nil && requests.Fill() != nil {
			return
		}
		if words == nil || silent {
			continue
		}
		c := &call{fake: f, node: node, words: words}
		f.answer(c, &known)
		if silent = c.silent; silent {
			continue
		}
		if c.reply == nil {
			return
		}
		conn.Write(c.reply)
	}
}

func (f *fake) answer(c *call, known *bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case c.name() == "AUTH":
		*known = string(c.words[len(c.words)-1]) == f.password
		c.reply = []byte("+OK\r\n")
	case f.password != "" && !*known:
		c.refuse("NOAUTH Authentication required.")
	case c.name() == "PING":
		c.reply = []byte("+PONG\r\n")
	case c.name() == "INFO": // a CPU second for each thousand calls
		c.reply = command.AppendBulk(nil, fmt.Sprintf("used_memory_rss:5000\r\nused_cpu_sys:1\r\nused_cpu_user:%f\r\n", float64(f.calls)/1000))
	case c.name() == "CLUSTER":
		c.reply = f.slots()
	default:
		f.calls++
		if c.number = f.calls; f.meddle == nil {
			c.run()
		} else {
			f.meddle(c)
		}
		if f.enough != nil {
			f.enough()
		}
	}
}

// slots lists chain 0 on nodes 0, 1, 2 and chain 1 on nodes 1, 0, 2.
func (f *fake) slots() []byte {
	out := command.AppendArray(nil, 2)
	for chain := range 2 {
		share := view.EvenSlots(view.ChainID(chain), 2)
		first, last := share.First, share.Last
		members := []int{chain, 1 - chain, 2}
		if f.failover {
			members = []int{1, 2}
		}
		out = command.AppendInt(command.AppendInt(command.AppendArray(out, 2+len(members)), int64(first)), int64(last))
		for place, node := range members {
			port := f.listeners[node].Addr().(*net.TCPAddr).Port
			if place > 0 && !f.redis {
				port += int(view.ReplicaPort)
			}
			out = command.AppendInt(command.AppendBulk(command.AppendArray(out, 2), "127.0.0.1"), int64(port))
		}
	}
	return out
}

func (f *fake) set(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// small is a workload whose runs end with their context.
func small() workload.Config {
	c := workload.DefaultConfig()
	c.Players, c.InventoryMedian, c.SaveBytes = 20, 8, 200
	c.ReadsPerWrite, c.InFlight, c.Duration = 1, 16, 0
	return c
}

func (f *fake) load(t *testing.T, options wire.Options, config workload.Config) *workload.Workload {
	t.Helper()
	options.Addrs = []string{f.listeners[0].Addr().String()}
	if options.Timeout == 0 {
		options.Timeout = time.Minute // so that a busy machine causes no errors
	}
	store, err := wire.Dial(t.Context(), options)
	must(t, err)
	t.Cleanup(store.Close)
	w, err := workload.Load(t.Context(), store, config)
	must(t, err)
	return w
}

// drive runs the workload for so many calls, with meddling, and leaves the cluster honest.
func (f *fake) drive(t *testing.T, w *workload.Workload, calls int, meddle func(*call)) *workload.Result {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	f.set(func() {
		f.calls, f.meddle = 0, meddle
		f.enough = func() {
			if f.calls >= calls {
				f.meddle = nil
				cancel()
			}
		}
	})
	defer f.set(func() { f.enough = nil })
	return w.Drive(ctx)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
