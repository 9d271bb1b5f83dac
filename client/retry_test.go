package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
)

// In a script, hangUp drops the connection instead of answering, and silence leaves it open with no more answers.
const hangUp, silence = "hang up", "silence"

// scriptedNode owns every slot, and gives each TXN or GET the next answer of a
// script. When the script has run out, it ends the caller's context.
type scriptedNode struct {
	net.Listener
	giveUp func()
	// helloTakes stands for the check of a password.
	helloTakes  time.Duration
	answerTakes time.Duration
	feed        func(words []string) string
	deaf        atomic.Bool
	cluster     atomic.Pointer[string] // nil for a release that does not say
	slots       atomic.Pointer[string] // if set, the reply to CLUSTER SLOTS

	mu       sync.Mutex
	script   []string
	requests [][]string
	// members, if set, replaces the node itself in its reply to CLUSTER SLOTS.
	members []*scriptedNode
}

func (n *scriptedNode) start(t *testing.T) *scriptedNode {
	var err error
	if n.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	go func() {
		for conn, err := n.Accept(); err == nil; conn, err = n.Accept() {
			go n.serve(conn)
		}
	}()
	return n
}

// dial returns a client of the node, which it starts if need be.
func (n *scriptedNode) dial(t *testing.T) *Client {
	if n.Listener == nil {
		n.start(t)
	}
	c, err := Dial(t.Context(), []string{n.Addr().String()}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func (n *scriptedNode) serve(conn net.Conn) {
	defer conn.Close()
	for in := bufio.NewReader(conn); ; {
		var count, size int
		if _, err := fmt.Fscanf(in, "*%d\r\n", &count); err != nil {
			return
		}
		words := make([]string, count)
		for i := range words {
			fmt.Fscanf(in, "$%d\r\n", &size)
			word := make([]byte, size+2)
			io.ReadFull(in, word)
			words[i] = string(word[:size])
		}
		answer := n.answer(words)
		if answer == silence {
			io.Copy(io.Discard, in)
		}
		if answer == hangUp || answer == silence {
			return
		}
		io.WriteString(conn, answer+"\r\n")
	}
}

func (n *scriptedNode) answer(words []string) (answer string) {
	if n.deaf.Load() {
		return silence
	}
	switch words[0] {
	case "HELLO":
		time.Sleep(n.helloTakes)
		return "%1\r\n+proto\r\n:3"
	case "PICKET":
		if words[1] == "CHAINS" || words[1] == "FEED" {
			return n.feed(words)
		}
		if cluster := n.cluster.Load(); cluster != nil {
			return "+" + *cluster
		}
		return "+ours"
	case "CLUSTER":
		if slots := n.slots.Load(); slots != nil {
			return *slots
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		members := n.members
		if members == nil {
			members = []*scriptedNode{n}
		}
		answer = fmt.Sprintf("*1\r\n*%d\r\n:0\r\n:16383", 2+len(members))
		for i, m := range members {
			answer += fmt.Sprintf("\r\n*2\r\n+127.0.0.1\r\n:%d", m.Addr().(*net.TCPAddr).Port+min(i, 1))
		}
		return answer
	case "TXN", "GET", "TAGEXPORT", "TRANSFER", "FUNCTION":
		time.Sleep(n.answerTakes)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.requests = append(n.requests, words)
		if len(n.script) == 0 {
			n.giveUp()
			return hangUp
		}
		answer, n.script = n.script[0], n.script[1:]
		return answer
	}
	return "+OK"
}

func TestAnotherPlayersOrderIsNotTakenForTheFirstUse(t *testing.T) {
	for _, reply := range []string{"-IDREUSED applied, with other steps, under an earlier release, and perhaps by another hash tag of this slot"} {
		node := &scriptedNode{script: []string{reply}}
		_, err := node.dial(t).Commit(t.Context(), NewTxn().IncrBy("k", 1))
		if !errors.Is(err, ErrIDReused) || errors.Is(err, ErrFirstApplied) || errors.Is(err, ErrFirstRefused) {
			t.Errorf("got %v", err)
		}
	}
}

func TestWhatARetryConcludes(t *testing.T) {
	const applied = "*1\r\n:1"
	for name, test := range map[string]struct {
		script  []string
		read    bool
		want    error
		inDoubt bool
	}{
		"through every passing failure":        {script: []string{"-UNAVAILABLE a", hangUp, "-INDOUBT b", "-MOVED 1 127.0.0.1:1", applied}},
		"held goods end the doubt":             {script: []string{"-INDOUBT a", "-HELD GIVE finds the goods held by transfers that may yet be refunded (TXN step 2)"}, want: ErrHeld},
		"a reused ID says that it was applied": {script: []string{"-INDOUBT a", "-IDREUSED applied, with other steps"}, want: ErrFirstApplied},
		"or that it was refused":               {script: []string{"-IDREUSED refused, with other steps"}, want: ErrFirstRefused},
		"a refusal ends the doubt":             {script: []string{"-INDOUBT a", "-REFUSED step 1: b"}, want: ErrRefused},
		"so does an error in a step":           {script: []string{hangUp, "-ERR overflow (TXN step 1)"}, want: ErrInvalid},
		"unless it is not stored":              {script: []string{hangUp, "-ERR a (TXN step 1) (this attempt only)"}, want: ErrInvalid, inDoubt: true},
		"but no other error does":              {script: []string{hangUp, "-ERR max number of clients reached"}, want: ErrInvalid, inDoubt: true},
		"and an erased refusal":                {script: []string{hangUp, "-IDERASED refused, and a"}, want: ErrIDErased},
		"an erased success may be this call's": {script: []string{hangUp, "-IDERASED applied, and a"}, want: ErrIDErased, inDoubt: true},
		"nor does a full disk":                 {script: []string{"-INDOUBT a", "-NOSPACE b"}, want: ErrNoSpace, inDoubt: true},
		"an expired ID does not":               {script: []string{"-INDOUBT a", "-IDEXPIRED b"}, want: ErrIDExpired, inDoubt: true},
		"nor does a denial":                    {script: []string{hangUp, "-UNAVAILABLE a", "-NOPERM b"}, want: ErrDenied, inDoubt: true},
		"a refusal raises no doubt":            {script: []string{"-UNAVAILABLE a", "-NOPERM b"}, want: ErrDenied},
		"nor does a failed dial":               {script: []string{"-MOVED 1 127.0.0.1:1", "-NOPERM b"}, want: ErrDenied},
		"giving up on a write":                 {script: []string{"-UNAVAILABLE a"}, want: context.Canceled, inDoubt: true},
		"giving up on a read":                  {script: []string{hangUp}, read: true, want: ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			node := &scriptedNode{giveUp: cancel, script: test.script}
			c := node.dial(t)

			var err error
			if test.read {
				_, err = c.Get(ctx, "k")
			} else {
				_, err = c.Commit(ctx, NewTxn().IncrBy("k", 1))
			}
			// An error that says "this call applied nothing" must not match while that is in doubt, though its text is shown.
			matches := errors.Is(err, test.want)
			if test.inDoubt && test.want != context.Canceled {
				matches = !matches && strings.Contains(fmt.Sprint(err), test.want.Error())
			}
			if !matches || errors.Is(err, ErrInDoubt) != test.inDoubt {
				t.Errorf("got %v, want %v with doubt = %v", err, test.want, test.inDoubt)
			}
			node.mu.Lock()
			defer node.mu.Unlock()
			if len(node.script) > 0 || len(slices.CompactFunc(node.requests, slices.Equal)) != 1 {
				t.Errorf("the node got %q, and had yet to say %q", node.requests, node.script)
			}
		})
	}
}

func TestDialOutwaitsASlowPasswordCheck(t *testing.T) {
	node := &scriptedNode{helloTakes: attemptTimeout + 100*time.Millisecond}
	node.dial(t)
}

// A node reads a busy client more slowly, so a request may queue for any time. Sending it again would only add to the load.
func TestARequestWaitsInAQueueThatMoves(t *testing.T) {
	const requests = 30
	node := &scriptedNode{giveUp: func() {}, script: slices.Repeat([]string{"*1\r\n:1"}, 10*requests), answerTakes: attemptTimeout / 20}
	c := node.dial(t)
	var callers sync.WaitGroup
	for range requests {
		callers.Go(func() {
			if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	node.mu.Lock()
	defer node.mu.Unlock()
	if len(node.requests) != requests {
		t.Errorf("%d writes were sent %d times", requests, len(node.requests))
	}
}

func TestASilentConnectionIsGivenUp(t *testing.T) {
	node := &scriptedNode{giveUp: func() {}, script: []string{silence, "*1\r\n:1"}}
	ctx, cancel := context.WithTimeout(t.Context(), 10*attemptTimeout)
	defer cancel()
	if _, err := node.dial(t).Commit(ctx, NewTxn().IncrBy("k", 1)); err != nil {
		t.Error(err)
	}
}

func TestAnExportMayBeSilentWhileItsNodeAnswers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	node := &scriptedNode{giveUp: cancel, answerTakes: attemptTimeout + time.Second, script: []string{"*0"}}
	if _, err := node.dial(t).ExportTag(ctx, "{t}"); err != nil {
		t.Error(err)
	}
}

func TestASilentHeadIsGivenUpOnceAnotherNodeNamesItsSuccessor(t *testing.T) {
	head, next := (&scriptedNode{script: []string{silence}}).start(t), (&scriptedNode{script: []string{"*1\r\n:1"}}).start(t)
	head.mu.Lock()
	head.members = []*scriptedNode{head, next}
	head.mu.Unlock()
	c := head.dial(t)
	c.links.timeout = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := c.Commit(ctx, NewTxn().IncrBy("k", 1)); err != nil {
		t.Error(err)
	}
}

func (n *scriptedNode) of(cluster string) *scriptedNode {
	n.cluster.Store(&cluster)
	return n
}

// The connection breaks, and by the next dial a node of another cluster has the address.
func TestAClientStaysWithItsCluster(t *testing.T) {
	node := (&scriptedNode{giveUp: func() {}, script: []string{"*1\r\n:1", hangUp, "*1\r\n:2"}}).of("ours")
	c := node.dial(t)
	if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); err != nil {
		t.Fatal(err)
	}
	node.of("theirs")
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	buy := NewTxn().IncrBy("k", 1)
	if _, err := c.Commit(ctx, buy); err == nil {
		t.Fatal("another cluster took the write")
	}
	node.of("ours")
	if _, err := c.Commit(t.Context(), buy); err != nil {
		t.Fatal(err)
	}
}

// rueidis would redial by itself, and ask nothing.
func TestAnIdleConnectionIsNotRedialedUnchecked(t *testing.T) {
	node := (&scriptedNode{giveUp: func() {}, script: []string{hangUp, "+theirs", "+theirs"}}).of("ours")
	c := node.dial(t)
	conn := c.links.get(linkID{node.Addr().String(), read}).conn
	node.of("theirs")
	for range 3 {
		if conn.Do(t.Context(), conn.B().Arbitrary("GET", "k").Build()).Error() == nil {
			t.Fatal("another cluster answered")
		}
	}
}

func TestDialRefusesNodesOfTwoClusters(t *testing.T) {
	heir, ours := new(scriptedNode).of("theirs").start(t), new(scriptedNode).of("ours").start(t)
	if _, err := Dial(t.Context(), []string{heir.Addr().String(), ours.Addr().String()}, Options{}); !errors.Is(err, errOtherCluster) {
		t.Errorf("got %v", err)
	}
}

// silentHead returns a client whose writes go to a head that has stopped answering, beside a member that would forward them.
func silentHead(t *testing.T) *Client {
	head := (&scriptedNode{script: []string{"*1\r\n:1"}}).start(t)
	next := (&scriptedNode{giveUp: func() {}, script: slices.Repeat([]string{"*1\r\n:1"}, 10_000)}).start(t)
	for _, n := range []*scriptedNode{head, next} {
		n.mu.Lock()
		n.members = []*scriptedNode{head, next}
		n.mu.Unlock()
	}
	c := next.dial(t)
	if err := commitWithin(t, c, time.Minute); err != nil {
		t.Fatal(err)
	}
	head.deaf.Store(true)
	return c
}

func commitWithin(t *testing.T, c *Client, deadline time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), deadline)
	defer cancel()
	_, err := c.Commit(ctx, NewTxn().IncrBy("k", 1))
	return err
}

func TestImpatientCallersLeaveASilentHead(t *testing.T) {
	c := silentHead(t)
	for began := time.Now(); commitWithin(t, c, attemptTimeout/4) != nil; {
		if time.Since(began) > 10*attemptTimeout {
			t.Fatal("no write has gone by way of the other member")
		}
	}
}

func TestCallsHeedTheirContextsHoweverManyAreUnanswered(t *testing.T) {
	c := (&scriptedNode{giveUp: func() {}, script: []string{"*1\r\n:1", silence}}).dial(t)
	c.links.timeout = time.Hour
	if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); err != nil {
		t.Fatal(err)
	}
	const calls = 3 * maxUnanswered
	returned := make(chan error, calls)
	for range calls {
		go func() { returned <- commitWithin(t, c, time.Second) }()
	}
	for i, limit := 0, time.After(20*time.Second); i < calls; i++ {
		select {
		case <-returned:
		case <-limit:
			t.Fatalf("%d calls have outlived their contexts", calls-i)
		}
	}
}

func TestALargeRequestHasTimeToBeSent(t *testing.T) {
	node := &scriptedNode{giveUp: func() {}, script: []string{"*1\r\n+OK"}, answerTakes: time.Second}
	c := node.dial(t)
	c.links.timeout = node.answerTakes / 2
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := c.Commit(ctx, NewTxn().Do("SET", "k", strings.Repeat("x", 1<<20))); err != nil {
		t.Error(err)
	}
}

// followUntil follows so many chains, whose pages come from page, until it has had a number of them.
func followUntil(t *testing.T, chains, pages int, within time.Duration, page func(chain int) string) {
	c := (&scriptedNode{feed: func(words []string) string {
		if words[1] == "CHAINS" {
			return fmt.Sprint(":", chains)
		}
		chain, _ := strconv.Atoi(words[2])
		return page(chain)
	}}).dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), within)
	defer cancel()
	err := c.Follow(ctx, slices.Repeat([]Cursor{"1-1-0"}, chains), func(Page) error {
		if pages--; pages == 0 {
			return io.EOF
		}
		return nil
	})
	if err != io.EOF {
		t.Errorf("%d pages are missing: %v", pages, err)
	}
}

func anotherPage() string { return fmt.Sprintf("*3\r\n+%d\r\n*0\r\n:1", rand.Int()) }

// Each page waits for about five seconds behind the others.
func TestFollowThrowsNoPageAwayOnASlowLink(t *testing.T) {
	t.Parallel()
	var sent atomic.Int32
	const pages = maxOpenPages + 8
	followUntil(t, maxOpenPages, pages, time.Minute/2, func(int) string {
		time.Sleep(150 * time.Millisecond)
		sent.Add(1)
		return anotherPage()
	})
	if sent.Load() > pages+3 {
		t.Errorf("%d pages were sent for %d", sent.Load(), pages)
	}
}

func TestChainsThatAreDownHoldUpNoOther(t *testing.T) {
	t.Parallel()
	followUntil(t, 400, 100, time.Minute/2, func(chain int) string {
		if chain > 0 {
			return "-UNAVAILABLE down"
		}
		return anotherPage()
	})
}

func TestATransferThatIsHeldUpHoldsUpNoPurchase(t *testing.T) {
	node := &scriptedNode{giveUp: func() {}, script: []string{silence, "*1\r\n:1", "-" + command.ErrStillPending.Error(), "+PENDING", "+DONE"}}
	c := node.dial(t)
	c.links.timeout = time.Hour
	requests := func() [][]string {
		node.mu.Lock()
		defer node.mu.Unlock()
		return node.requests
	}
	done := make(chan error)
	go func() { done <- c.Transfer(t.Context(), NewTransfer("a").Give("a", "b", 1)) }()
	for len(requests()) == 0 {
		time.Sleep(time.Millisecond)
	}
	if err := commitWithin(t, c, 10*time.Second); err != nil {
		t.Fatal(err)
	}
	id := linkID{node.Addr().String(), awaitedWrite}
	c.links.drop(id, c.links.get(id))
	if err := <-done; err != nil || len(requests()) != 5 || requests()[4][3] != "NOWAIT" {
		t.Errorf("got %v after %q", err, requests())
	}
}

func TestAnErasureThatIsHeldUpHoldsUpNoPurchase(t *testing.T) {
	node := &scriptedNode{giveUp: func() {}, script: []string{silence, "*1\r\n:1"}}
	c := node.dial(t)
	c.links.timeout = time.Hour
	go c.EraseTag(t.Context(), "{a}")
	for sent := false; !sent; time.Sleep(time.Millisecond) {
		node.mu.Lock()
		sent = len(node.requests) > 0
		node.mu.Unlock()
	}
	if err := commitWithin(t, c, 10*time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestAWriteThatRunsForLongIsWaitedForAtItsNextTry(t *testing.T) {
	node := &scriptedNode{giveUp: func() {}, script: slices.Repeat([]string{"*1\r\n:1"}, 100), answerTakes: 2 * time.Second}
	c := node.dial(t)
	c.links.timeout = node.answerTakes / 2
	if err := commitWithin(t, c, 15*time.Second); err != nil {
		t.Error(err)
	}
}

// Its node would vouch for it on another connection, however dead it was.
func TestAnIdleLinkForLongRequestsIsNotTrusted(t *testing.T) {
	node := new(scriptedNode)
	c := node.dial(t)
	c.links.timeout = time.Second
	for _, kind := range []kind{export, longWrite} {
		id, idle := linkID{node.Addr().String(), kind}, (*link)(nil)
		for range 2 {
			if _, err := c.links.send(t.Context(), id, []string{"PING"}, unwatched{}); err != nil || c.links.get(id) == idle {
				t.Fatalf("kind %d: the idle link was used again, or %v", kind, err)
			}
			idle = c.links.get(id)
			time.Sleep(c.links.timeout / 2)
		}
	}
}

func TestCloseLeavesASentWriteInDoubt(t *testing.T) {
	node := &scriptedNode{script: []string{silence}}
	c := node.dial(t)
	go func() {
		for sent := false; !sent; time.Sleep(time.Millisecond) {
			node.mu.Lock()
			sent = len(node.requests) > 0
			node.mu.Unlock()
		}
		c.Close()
	}()
	if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); !errors.Is(err, ErrInDoubt) || errors.Is(err, ErrClosed) {
		t.Errorf("the write under way got %v", err)
	}
	if _, err := c.Commit(t.Context(), NewTxn().IncrBy("k", 1)); !errors.Is(err, ErrClosed) {
		t.Errorf("a later one got %v", err)
	}
}

func TestALinkThatDiesAmidALongRequestIsGivenUp(t *testing.T) {
	t.Parallel()
	const timeout = 400 * time.Millisecond
	for name, node := range map[string]*scriptedNode{
		"dead":        {script: []string{silence, "*0"}},
		"merely slow": {script: slices.Repeat([]string{"*0"}, 20), answerTakes: (firstVouching + 3) * timeout},
	} {
		node.giveUp = func() {}
		c := node.dial(t)
		c.links.timeout = timeout
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.ExportTag(ctx, "{t}"); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSavesThatQueueUpDoNotKeepASilentLink(t *testing.T) {
	t.Parallel()
	const saves = 200 // Together they would be given the longest upload.
	node := &scriptedNode{giveUp: func() {}, script: append([]string{silence}, slices.Repeat([]string{"*1\r\n+OK"}, 10*saves)...)}
	c := node.dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), longestUpload/2)
	defer cancel()
	var callers sync.WaitGroup
	for range saves {
		callers.Go(func() {
			if _, err := c.Commit(ctx, NewTxn().Set("k", strings.Repeat("x", largeRequest))); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
}
