// Limit is one node of a yardstick: a store that does Picket's steady-state job, and nothing else. It has no failover,
// so keep no data in it. It measures how little CPU that job can take, and each flag brings back one dearer choice.
// journal/limit.md has what each costs, and run.py runs it. It needs Linux on x86-64.
package main

import (
	"flag"
	"fmt"
	"log"
	"runtime"
	"runtime/debug"
	"time"
)

const (
	members = 5
	chains  = 400 // as clients see them
	slots   = 16384
)

var (
	me      = flag.Int("node", 0, "this node's number, from 0 to 4")
	port    = flag.Int("port", 21000, "the first node's port on 127.0.0.1; each node takes four")
	dir     = flag.String("dir", ".", "the folder for this node's files")
	runID   = flag.Uint64("run", 1, "tells this run's frames from those that earlier runs left in the log")
	logMiB  = flag.Int("log", 512, "the log's size in MiB, a multiple of 128")
	keyBits = flag.Int("keys", 23, "the index has 2 to this power cells")
	replay  = flag.Bool("replay", false, "rebuild the state from the log, print its digest, and end")

	streamCount = flag.Int("streams", 5, "replication streams: 5, whose members stand in a ring, or 400, in all orders")
	beat        = flag.Duration("beat", 2*time.Millisecond, "a busy node looks at its sockets this often")
	round       = flag.Duration("round", 4*time.Millisecond, "it sends entries this often")
	markEvery   = flag.Duration("marks", 0, "it sends marks this often (default: each round)")
	syncEvery   = flag.Duration("sync", 0, "it syncs this often (default: each round)")
	skew        = flag.Duration("skew", 0, "each node's beats and rounds are this much later than the previous node's")
	eager       = flag.Bool("eager", false, "a peer's message wakes the node, and marks go on at once")
	quietBelow  = flag.Int("quiet", 3000, "below so many requests and entries a second, there are no beats or rounds")
	inlineSync  = flag.Bool("inline", true, "a quiet node syncs on its own thread")
	commitRule  = flag.String("commit", "all2", "chain: marks go down the chain, and the tail commits; all: each member tells all "+
		"what it has synced; all2: the same, but keys become dirty only in a second step, once all five have synced")
	fan        = flag.Bool("fan", true, "the head sends its entries to all members; if false, they go down the chain")
	ask        = flag.Bool("ask", false, "a dirty read asks the tails; needs -commit chain")
	stall      = flag.Duration("stall", 0, "one in 50 of node 2's syncs takes this much longer")
	latency    = flag.Duration("latency", 0, "a busy node ignores a peer's message until it is this old")
	farNode    = flag.Bool("far-node", false, "only node 2 does that")
	twoSyncs   = flag.Bool("two-syncs", false, "sync a note of the log's end after each frame")
	direct     = flag.Bool("direct", true, "bypass the page cache while the log gets no large values")
	cleanRatio = flag.Float64("clean", 1, "bytes that the cleaner rewrites for each byte of garbage")
	headOnly   = flag.Bool("head-only", false, "only the head applies; reads must go to it, and the others' logs cannot be replayed")
	workers    = flag.Int("workers", 1, "goroutines that share the connections; more than one take locks")
	raw        = flag.Bool("raw", true, "keep Go's scheduler out of system calls and sleeps")
	fetchAhead = flag.Bool("prefetch", true, "ask for the memory of a group of keys together")
	peek       = flag.Bool("peek", true, "leave requests in the socket until they are answered")
	huge       = flag.Bool("huge", true, "keep the data in huge pages")
	generation = flag.Int("receipts", 1<<16, "a head keeps between so many and twice as many receipts in memory")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(-1) // The steady state allocates nothing.
	if *markEvery == 0 {
		*markEvery = *round
	}
	if *syncEvery == 0 {
		*syncEvery = *round
	}
	if *raw {
		// One for the owner and one for the log's writer, which both keep theirs while they sleep.
		runtime.GOMAXPROCS(1 + *workers)
	}
	n := newNode()
	if *replay {
		n.replay()
		fmt.Println(n.store.digest())
		return
	}
	n.log.open()
	n.connect()
	fmt.Println("ready")
	n.loop()
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func got[T any](value T, err error) T {
	must(err)
	return value
}
