package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/server/backend"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// fakeStore says that open readings pin whatever it is told.
type fakeStore struct {
	backend.Replica
	told                    atomic.Pointer[kv.Pinned]
	readings, spooled       atomic.Int64
	failsToPush, failsToPop atomic.Bool
}

func (f *fakeStore) Pinned() kv.Pinned {
	pinned := *f.told.Load()
	pinned.Spooled = f.spooled.Load()
	return pinned
}

func (f *fakeStore) State(keys ...[]byte) kv.Reading {
	f.readings.Add(1)
	return countedReading{f.Replica.State(keys...), f}
}

type countedReading struct {
	kv.Reading
	store *fakeStore
}

func (r countedReading) Close() {
	r.Reading.Close()
	r.store.readings.Add(-1)
}

type fakeSpool struct {
	store  *fakeStore
	pieces [][]byte
	size   int64
}

func (f *fakeStore) WatchDiskWaits(func()) func() int { return nil }

func (f *fakeStore) NewSpool() (kv.Spool, error) { return &fakeSpool{store: f}, nil }

func (s *fakeSpool) Push(piece []byte) error {
	if len(s.pieces) == 3 && s.store.failsToPush.Swap(false) {
		return errors.New("no space left")
	}
	s.pieces, s.size = append(s.pieces, bytes.Clone(piece)), s.size+int64(len(piece))
	s.store.spooled.Add(int64(len(piece)))
	return nil
}

func (s *fakeSpool) Pop() (piece []byte, err error) {
	if len(s.pieces) == 0 {
		return nil, io.EOF
	}
	piece, s.pieces = s.pieces[0], s.pieces[1:]
	if s.store.failsToPop.Swap(false) {
		return nil, errors.New("damaged")
	}
	return piece, nil
}

func (s *fakeSpool) Close() { s.store.spooled.Add(-s.size) }

// slowReaders is eachRoute with a store, and no memory for unread replies.
func slowReaders(t *testing.T, test func(t *testing.T, c *cluster, node string, store *fakeStore)) {
	for _, node := range []string{"a", "d"} {
		t.Run(node, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &fakeStore{}
				store.told.Store(&kv.Pinned{})
				c := newCluster(t, Options{Store: store})
				synctest.Wait()
				store.Replica, c.nodes["a"].replicas[0] = c.nodes["a"].replicas[0], store
				c.chains[0].setMembers("a")
				c.tell("a", "d")
				unread := &c.nodes[node].server.shared.Budget.Unread.Used
				unread.Add(1 << 30)
				test(t, c, node, store)
				unread.Add(-1 << 30)
				if c.wantNothingHeld(); store.readings.Load() != 0 || store.spooled.Load() != 0 {
					t.Errorf("%d readings and %d spooled bytes are left", store.readings.Load(), store.spooled.Load())
				}
			})
		})
	}
}

// longRead returns a read that takes a slow client two minutes, and its reply. No two neighbouring pieces are the same.
func (c *cluster) longRead() (request, reply []byte) {
	const values, count = 101, 1600
	value := func(i int) string { return strings.Repeat(fmt.Sprintf("%04d", i%values), 2500) }
	writer, words := c.connect("a"), []string{"MGET"}
	for i := range values {
		writer.pour(encode("SET", fmt.Sprint("{b}", i), value(i))).want("+OK")
	}
	reply = fmt.Appendf(nil, "*%d\r\n", count)
	for i := range count {
		words, reply = append(words, fmt.Sprint("{b}", i%values)), fmt.Appendf(reply, "$10000\r\n%s\r\n", value(i))
	}
	return encode(words...), reply
}

// readSlowly sends a request and a QUIT, and passes on all that comes back.
func (c *cluster) readSlowly(node string, request []byte) <-chan []byte {
	client, got := c.connect(node).pour(request, encode("QUIT")), make(chan []byte, 1)
	go func() {
		var all bytes.Buffer
		io.Copy(struct{ io.Writer }{&all}, pace{client.socket})
		got <- all.Bytes()
	}()
	return got
}

func wantWhole(t *testing.T, got, reply []byte) {
	t.Helper()
	if string(got) != string(reply)+"+OK\r\n" {
		t.Errorf("the client got %d bytes that are not the %d of its reply", len(got), len(reply))
	}
}

func wantCutShort(t *testing.T, got, reply []byte) {
	t.Helper()
	if len(got) >= len(reply) || !bytes.HasPrefix(reply, got) {
		t.Errorf("the client got %d bytes that are not a start of the %d of its reply", len(got), len(reply))
	}
}

//ci:long
func TestASlowClientDoesNotDecideHowLongTheStoreIsPinned(t *testing.T) {
	const room = 1 << 30
	for name, test := range map[string]struct {
		pinned kv.Pinned
		within time.Duration
		want   func(t *testing.T, got, reply []byte)
	}{
		"memory":          {kv.Pinned{MuchMemory: true, Room: room}, time.Second, wantWhole},
		"many files":      {kv.Pinned{Files: room / 2, Room: room}, 2 * time.Second, wantWhole},
		"a few files":     {kv.Pinned{Files: 1, Room: room}, 61 * time.Second, wantWhole},
		"a purge":         {kv.Pinned{Files: 1, Awaited: true, Room: room}, 2 * time.Second, wantWhole},
		"memory, no room": {kv.Pinned{MuchMemory: true}, 11 * time.Second, wantCutShort},
		"too little room": {kv.Pinned{Files: room, Room: 1 << 20}, 11 * time.Second, wantCutShort},
		"out of room":     {kv.Pinned{Files: 1, OutOfRoom: true, Room: room}, time.Second, wantCutShort},
	} {
		t.Run(name, func(t *testing.T) {
			slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
				request, reply := c.longRead()
				store.told.Store(&test.pinned)
				got := c.readSlowly(node, request)
				c.connect(node).send("SET {b}7 later").want("+OK")
				if time.Sleep(test.within); store.readings.Load() != 0 {
					t.Errorf("the reading is still open after %v", test.within)
				}
				if spooled := store.spooled.Load(); spooled > test.pinned.Room+2*resp.Small {
					t.Errorf("%d bytes are spooled", spooled)
				}
				test.want(t, <-got, reply)
			})
		})
	}
}

func TestASlowClientThatPinsNothingNeedsNoRoomOnTheDisk(t *testing.T) {
	slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
		request, reply := c.longRead()
		store.told.Store(&kv.Pinned{Awaited: true, OutOfRoom: true})
		wantWhole(t, <-c.readSlowly(node, request), reply)
	})
}

func TestASpoolThatFailsOrGivesWayLeavesNoGapInAReply(t *testing.T) {
	for _, fault := range []string{"write", "read", "full"} {
		slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
			request, reply := c.longRead()
			store.failsToPush.Store(fault == "write")
			store.failsToPop.Store(fault == "read")
			store.told.Store(&kv.Pinned{MuchMemory: true, Room: 1 << 30})
			got := c.readSlowly(node, request)
			if fault == "full" {
				time.Sleep(time.Second)
				store.told.Store(&kv.Pinned{Room: 1 << 20})
			}
			wantCutShort(t, <-got, reply)
		})
	}
}

func TestNoStreamOpensWhileThoseThatAreOpenPinTooMuchMemory(t *testing.T) {
	slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
		request, reply := c.longRead()
		store.told.Store(&kv.Pinned{MuchMemory: true})
		first := c.readSlowly(node, request)
		time.Sleep(time.Second)
		second := c.readSlowly(node, request)
		if time.Sleep(time.Second); store.readings.Load() != 1 {
			t.Errorf("%d readings are open", store.readings.Load())
		}
		store.told.Store(&kv.Pinned{})
		wantWhole(t, <-first, reply)
		wantWhole(t, <-second, reply)
	})
}

//ci:long
func TestAStreamClaimsTheResultThatItKeeps(t *testing.T) {
	const members = 2500
	for _, request := range [][]string{
		{"ZUNION", "1", "{b}top"}, {"SRANDMEMBER", "{b}set", fmt.Sprint(members)},
		{"FCALL_RO", "all", "1", "{b}set"}, {"TAGEXPORT", "{b}"},
	} {
		t.Run(request[0], func(t *testing.T) {
			slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
				c.chains[0].format = format.Known.Newest
				sorted, set, keys := []string{"ZADD", "{b}top"}, []string{"SADD", "{b}set"}, []string{"MSET"}
				for i := range members {
					name := fmt.Sprintf("%01000d", i)
					sorted, set, keys = append(sorted, "1", name), append(set, name), append(keys, fmt.Sprint("{b}", i), "v")
				}
				c.connect("a").pour(encode(sorted...), encode(set...), encode("FUNCTION", "LOAD", "#!lua name=l\nredis.register_function{"+
					"function_name='all', flags={'no-writes'}, callback=function(k) return redis.call('SMEMBERS', k[1]) end}")).want(":...", ":...", "$1 l")
				c.connect("a").pour(encode(keys...)).want("+OK")
				results := c.nodes["a"].server.shared.Budget.Results
				others := results.NewClaim(nil)
				others.Take(results.Free() - 1<<20)
				defer others.Release()

				first, second := c.readSlowly(node, encode(request...)), c.readSlowly(node, encode(request...))
				time.Sleep(2 * time.Second)
				if claimed := 1<<20 - results.Free(); claimed < members*1000 || store.readings.Load() != 1 {
					t.Errorf("%d streams are open, and have claimed %d bytes", store.readings.Load(), claimed)
				}
				// With room on the disk, the second need not wait for the first one's client.
				store.told.Store(&kv.Pinned{Room: 1 << 30})
				if time.Sleep(time.Second); results.Contended() {
					t.Error("the second still waits")
				}
				for _, got := range [][]byte{<-first, <-second} {
					if len(got) < members*1000 || !bytes.HasSuffix(got, []byte("+OK\r\n")) {
						t.Errorf("a reply ended after %d bytes", len(got))
					}
				}
			})
		})
	}
}

func TestABriefStreamWaitsOnlyForBriefOnesThatPinTooMuchMemory(t *testing.T) {
	slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
		request, reply := c.longRead()
		save := strings.Repeat("s", 500_000)
		c.connect("a").pour(encode("SET", "b", save)).want("+OK")
		mget, saves := encode("MGET", "b", "b", "b", "b", "b"), []byte("*5\r\n"+strings.Repeat("$500000\r\n"+save+"\r\n", 5))
		store.told.Store(&kv.Pinned{MuchMemory: true})
		var got []<-chan []byte
		for i, request := range [][]byte{request, mget, mget} {
			got = append(got, c.readSlowly(node, request))
			if time.Sleep(time.Second); int(store.readings.Load()) != min(i+1, 2) {
				t.Errorf("%d readings are open for %d requests", store.readings.Load(), i+1)
			}
		}
		store.told.Store(&kv.Pinned{})
		for i, reply := range [][]byte{reply, saves, saves} {
			wantWhole(t, <-got[i], reply)
		}
	})
}

func TestASlowClientWithNoRoomToSpoolBarsOthersOnlyForASecond(t *testing.T) {
	slowReaders(t, func(t *testing.T, c *cluster, node string, store *fakeStore) {
		request, reply := c.longRead()
		store.told.Store(&kv.Pinned{MuchMemory: true})
		slow := c.readSlowly(node, request)
		if time.Sleep(3 * time.Second); store.readings.Load() != 1 {
			t.Error("it was cut off while it held up nobody")
		}
		began, got := time.Now(), make([]byte, len(reply))
		if _, err := io.ReadFull(c.connect(node).pour(request).socket, got); err != nil || !bytes.Equal(got, reply) {
			t.Errorf("the other reply is not whole: %v", err)
		}
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("the other reply took %v", took)
		}
		wantCutShort(t, <-slow, reply)
	})
}
