package cache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func open(t *testing.T, bytes int64) *Cache {
	c, err := New(bytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestEverySizeHasAClassThatJustFits(t *testing.T) {
	for size := headerBytes; size <= MaxBytes+headerBytes; size++ {
		if class := classOf(size); class == 0 || class >= classCount || sizeOf(class) < size || sizeOf(class-1) >= size {
			t.Fatalf("%d bytes get class %d, of %d bytes", size, class, sizeOf(class))
		}
	}
}

func TestAgainstAMap(t *testing.T) {
	t.Parallel()
	type name struct {
		chain view.ChainID
		key   string
	}
	noise := make([]byte, 2*MaxBytes)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, size := range []int64{0, 32 << 10, 1 << 20, 64 << 20} {
		c, want, random := open(t, size), map[name][]byte{}, rand.New(rand.NewPCG(1, uint64(size)))
		for range 100_000 {
			n := name{view.ChainID(random.IntN(3)), fmt.Sprint(random.IntN(2000))}
			switch step := random.IntN(10_000); {
			case step == 0:
				c.DeleteChain(n.chain)
				for other := range want {
					if other.chain == n.chain {
						delete(want, other)
					}
				}
			case step < 1000:
				c.Delete(n.chain, []byte(n.key))
				delete(want, n)
			case step < 5000:
				want[n] = noise[random.IntN(MaxBytes):][:random.IntN(60_000>>random.IntN(16)+1)]
				c.Put(n.chain, []byte(n.key), want[n])
			default:
				value, result := c.Get(new([]byte), n.chain, []byte(n.key))
				if stored, ok := want[n]; result == Found && (!ok || !bytes.Equal(value, stored)) || result == Absent && ok {
					t.Fatalf("in %d bytes, %v is %d with %d bytes; want %t and %d", size, n, result, len(value), ok, len(stored))
				}
			}
		}
		if usage := c.Usage(); size == 64<<20 && (usage.Evictions > 0 || int(usage.Keys) != len(want)) {
			t.Errorf("with room for all of %d keys: %+v", len(want), usage)
		}
	}
}

func TestMemoryPassesFromOneSizeToAnother(t *testing.T) {
	t.Parallel()
	c := open(t, 8<<20)
	for _, size := range []int{3000, 100, 1000} {
		for i := range 200_000 * 100 / size {
			c.Put(0, fmt.Append(nil, size, i), make([]byte, size))
		}
		if usage := c.Usage(); !usage.Full() || usage.Keys*int64(size+60) < usage.Capacity*3/4 {
			t.Errorf("with values of %d bytes: %+v", size, usage)
		}
	}
}

func TestKeysThatAreReadOutlastAFloodOfOthers(t *testing.T) {
	t.Parallel()
	c, value, misses := open(t, 1<<20), make([]byte, 200), 0
	const reads = 100_000
	for i := range reads {
		c.Put(0, fmt.Append(nil, "cold", i), value)
		hot := fmt.Append(nil, "hot", i%500)
		if _, result := c.Get(new([]byte), 0, hot); result != Found {
			c.Put(0, hot, value)
			misses++
		}
	}
	if misses > reads/50 {
		t.Errorf("%d of %d reads of the hot keys missed", misses, reads)
	}
}

func TestBatchesFillATableThatGrows(t *testing.T) {
	t.Parallel()
	const keys = 100_000
	c, skipped := open(t, 32<<20), func(key, _ []byte) bool { return key[len(key)-1] == '7' }
	batch := c.NewBatch(1)
	for i := range keys {
		if batch.Add(fmt.Append(nil, i), fmt.Append(nil, -i)); batch.Bytes() > 10_000 || i == keys-1 {
			batch.Put(skipped)
		}
	}
	for i := range keys {
		key := fmt.Append(nil, i)
		if value, result := c.Get(new([]byte), 1, key); skipped(key, nil) != (result == Absent) || result == Found && string(value) != fmt.Sprint(-i) {
			t.Fatalf("key %d is %d, with %q", i, result, value)
		}
	}
}

func TestAFlippedBitIsNeverServed(t *testing.T) {
	key, value := []byte("wallet"), []byte("7310947712")
	for bit := range 8 * (headerBytes + len(key) + len(value)) {
		c, err := New(1 << 20)
		if err != nil {
			t.Fatal(err)
		}
		c.Put(1, key, value)
		s, name := c.locate(1, key)
		s.inFirstPage(s.slot(s.locate(name)))[bit/8] ^= 1 << (bit % 8)
		if got, result := c.Get(new([]byte), 1, key); result != MaybeEvicted && string(got) != string(value) {
			t.Errorf("with bit %d flipped, it has %q (%d)", bit, got, result)
		}
		c.Put(1, key, []byte("5"))
		if got, _ := c.Get(new([]byte), 1, key); string(got) != "5" {
			t.Errorf("with bit %d flipped, a new value comes back as %q", bit, got)
		}
		c.Close()
	}
}

// With one lock for all keys, the disk readers and the event loop queued behind each other, and a node fell behind its peak.
func TestASmallCacheHasManyLocksAndWastesLittle(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{8 << 20, 27 << 20} {
		c, random, sizes := open(t, size), rand.New(rand.NewPCG(1, 2)), make([]int, size/500)
		for i := range sizes {
			sizes[i] = random.IntN(16_000>>random.IntN(10)) + 1
			c.Put(0, fmt.Append(nil, i), make([]byte, sizes[i]))
		}
		held, heldUp := 0, 0
		for i := range sizes {
			value, _ := c.Get(new([]byte), 0, fmt.Append(nil, i))
			held += len(value)
		}
		var read Probe
		c.Aim(&read, 0, []byte("read"))
		read.View(new(Item), new([]byte))
		for i := range sizes {
			if s, _ := c.locate(0, fmt.Append(nil, i)); s.mu.TryLock() {
				s.mu.Unlock()
			} else {
				heldUp++
			}
		}
		read.Done()
		if heldUp > len(sizes)/10 || int64(held) < size*4/5 {
			t.Errorf("in %d bytes, one read holds up the writes of %d keys in %d, and values take %d", size, heldUp, len(sizes), held)
		}
	}
}

func memberName(n int) []byte {
	return fmt.Append([]byte{'h', byte(n * 37), byte(n / 4), 0}, n) // Some share a prefix.
}

// inventory has members with even numbers.
func inventory(members int) record.Record {
	ops := []kv.Op{{Kind: kv.Clear}, {Kind: kv.Put, Value: []byte("h")}}
	for n := range members {
		ops = append(ops, kv.Op{Kind: kv.Put, Field: memberName(2 * n), Value: fmt.Append(nil, n)})
	}
	return deltaOf(ops)
}

func deltaOf(ops []kv.Op) (delta record.Record) {
	for _, delta = range record.Deltas(new(record.Record), ops) {
	}
	return delta
}

// field looks one up as a glance does.
func field(c *Cache, key, name []byte) (value string, result Result) {
	var p Probe
	var it Item
	c.Aim(&p, 1, key)
	p.FetchHead()
	p.FetchNear(name)
	defer p.Done()
	if result = p.View(&it, new([]byte)); result != Found {
		return "", result
	}
	fields, sound := it.Near(name)
	if !sound {
		return "", MaybeEvicted
	}
	stored, _ := fields.Value(name)
	return string(stored), Found
}

func modify(c *Cache, key []byte, delta record.Record) (patched bool) {
	return c.Modify(new([]byte), 1, key, delta, func(whole []byte) []byte { return record.Patch(new(record.Record), whole, delta) })
}

func TestARecordThatIsPatchedInPartsStaysWhatMergingMakesIt(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{4 << 20, 2 << 30} { // In a small cache, items straddle pages.
		c, random, patches := open(t, size), rand.New(rand.NewPCG(1, 2)), 0
		for _, members := range []int{5, 40, 100, 1500} {
			key, want := fmt.Append(nil, members), inventory(members)
			c.Put(1, key, want)
			for range 2000 {
				ops := make([]kv.Op, 1+random.IntN(1<<random.IntN(5)))
				for i := range ops {
					ops[i] = kv.Op{Kind: kv.Put, Field: memberName(random.IntN(2 * members)), Value: make([]byte, random.IntN(1<<random.IntN(4)))}
					switch random.IntN(20) {
					case 0:
						ops[i].Field = nil
					case 1:
						ops[i].Value = make([]byte, 120+random.IntN(20))
					case 2, 3, 4, 5, 6, 7, 8, 9, 10:
						ops[i].Kind, ops[i].Value = kv.Delete, nil
					}
				}
				delta := deltaOf(ops)
				if want = record.Merged(want, delta); modify(c, key, delta) {
					patches++
				}
				name := memberName(random.IntN(2 * members))
				value, _ := want.Fields().Packed().Value(name)
				if got, result := field(c, key, name); result != Found || got != string(value) {
					t.Fatalf("of %d members, %q is %q (%d), want %q", members, name, got, result, value)
				}
				if got, _ := c.Get(new([]byte), 1, key); !bytes.Equal(got, want) {
					t.Fatalf("%d members are %q, want %q", members, got, want)
				}
			}
		}
		if patches < 2000 {
			t.Errorf("only %d changes were patches", patches)
		}
	}
}

// A write that meets damage passes the item by, so its sound parts would go stale.
func TestOnceAnyPartOfARecordIsFoundDamagedNoneIsServed(t *testing.T) {
	t.Parallel()
	const members = 60
	key, whole := []byte("inventory"), inventory(members)
	var changes []kv.Op
	for n := range members {
		changes = append(changes, kv.Op{Kind: kv.Put, Field: memberName(2 * n), Value: []byte("new")})
	}
	c := open(t, 2<<30)
	for at := range headerBytes + len(key) + len(appendIndex(nil, whole)) + len(whole) {
		c.DeleteChain(1)
		c.Put(1, key, whole)
		s, name := c.locate(1, key)
		item := s.inFirstPage(s.slot(s.locate(name)))
		item[at] ^= 1 << (at % 8)
		for n := range members {
			if got, result := field(c, key, memberName(2*n)); result != MaybeEvicted && got != fmt.Sprint(n) {
				t.Fatalf("with byte %d damaged, member %d is %q (%d)", at, n, got, result)
			}
		}
		modify(c, key, deltaOf(changes))
		for n := range members {
			if got, result := field(c, key, memberName(2*n)); result != MaybeEvicted {
				t.Fatalf("with byte %d damaged, and after a write, member %d is %q (%d)", at, n, got, result)
			}
		}
	}
}
