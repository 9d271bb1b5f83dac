package command

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// rent gives a hash so many fields, whose names have that length, and which all run out a moment later.
func (d *db) rent(key string, count, length int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf("%0*d", length, i))
	}
	for batch := range slices.Chunk(names, 500) {
		set := []string{"HSET", key}
		for _, name := range batch {
			set = append(set, name, "1")
		}
		d.do(set...)
		d.do(append([]string{"HPEXPIRE", key, "1", "FIELDS", strconv.Itoa(len(batch))}, batch...)...)
	}
	return names
}

func (d *db) fallBehind() { d.now, d.overdue = d.now+1, true }

func TestAWriteSeesNoDueFieldHoweverMany(t *testing.T) {
	d := newDB(t)
	names := d.rent("{t}h", 3000, 300)
	d.fallBehind()
	for i := 0; i < len(names); i += 300 {
		d.want(fmt.Sprintf("TXN {t} ride-%d 6 REQUIRE EQ 1 HEXISTS {t}h %s", i, names[i]), `-REFUSED step 1: REQUIRE EQ on HEXISTS does not hold: key "{t}h", found "0"`,
			"HEXISTS {t}h "+names[i], ":0") // No read shows what a write has found gone.
	}
	d.want("HINCRBY {t}h "+names[1]+" 5", ":5")
	// What depends on the whole hash has to wait, but each try brings it nearer, and spends no ID.
	const count = "TXN {t} count 5 REQUIRE EQ 1 HLEN {t}h"
	for try := 0; strings.HasPrefix(d.say(count), "-UNAVAILABLE") && try < 5; try++ {
		d.checkCounts()
	}
	d.want(count, "*[+OK]")
}

func TestAHashWhoseFieldsAreAllDueLosesItsOwnDeadline(t *testing.T) {
	d := newDB(t)
	d.rent("h", 300, 4)
	d.want("EXPIRE h 100", ":1")
	d.fallBehind()
	d.want("HSET h new 1", ":1", "TTL h", ":-1")
}

func TestExpiryIsNotChargedToARequest(t *testing.T) {
	d := newDB(t)
	bundle := "TXN {t} bundle" + strings.Repeat(" 5 REQUIRE GE 0 HLEN {t}h 4 HINCRBY {t}h n 1", 20)
	first := d.say(bundle)
	d.rent("{t}h", 4000, 1000)
	d.rent("{t}small", 200, 1000)
	d.fallBehind()
	d.want(bundle, first)

	large := "TXN {t} large 5 REQUIRE EQ 0 EXISTS {t}small"
	for i := range 7 {
		large += fmt.Sprintf(" 4 SETRANGE {t}%d %d x", i, MaxValue-1)
	}
	if got := d.say(large + " 4 SETRANGE {t}last 900000 x"); !strings.HasPrefix(got, "*[+OK") {
		t.Errorf("a TXN that writes under 8 MiB gets %s", got)
	}
}

func TestASettlementEndsBesideMuchExpiry(t *testing.T) {
	d := newDB(t)
	const hash, mentions = "{a}rentals", 11
	steps := " 15 REQUIRE GE 0 EXISTS" + strings.Repeat(" "+hash, mentions)
	for i := range 60 {
		item := fmt.Sprintf("%0900d", i)
		d.do("HSET", "{b}stock", item, "1")
		steps += " 5 HGIVE {b}stock {a}items " + item + " 1"
	}
	// Clearing 256 fields for each mention would come to just under 8 MiB.
	d.rent(hash, 3000, (maxEffects-25_000)/(mentions*256*3)-len(hash)-19)
	d.want("TRANSFER {a} id NOWAIT"+steps, "+PENDING")
	d.fallBehind()
	if beside := d.finish(LastSerial(d.state)); beside != ":0" {
		t.Errorf("the settlement replies %s", beside)
	}
	d.want("OUTCOME {a} id", "+DONE", "HLEN {a}items", ":60")
}

// unreadable is a state whose hashes' values must not be read: they may be large, or damaged.
type unreadable struct {
	kv.Reader
	t *testing.T
}

func (u unreadable) Get(key, field []byte) ([]byte, bool) {
	value, found := u.Reader.Get(key, field)
	if found && key[0] == kv.SpaceData && len(field) > 0 && keyType(field[0]) == typeHash {
		u.t.Errorf("the value of %q is read", field[memberPrefixLen:])
	}
	return value, found
}

func TestAFieldIsReplacedAndRemovedUnread(t *testing.T) {
	d := newDB(t)
	d.rent("h", 2, 1)
	for _, line := range []string{"HSET h 0 v", "HSETNX h 0 v", "HDEL h 0", "HEXISTS h 0", "HEXPIRE h 9 FIELDS 1 0", "HTTL h FIELDS 1 0"} {
		d.request.Parse(toArgs(strings.Fields(line)...))
		d.request.Execute(unreadable{d.state, t}, kv.Turn{Time: d.now}, RESP2, nil)
	}
	effects, _ := Expire(unreadable{d.state, t}, d.now+1, FirstAlarm(), 8)
	d.state.Apply(effects)
	d.want("EXISTS h", ":0")
}

func TestExpiryOfTheLargestFieldsIsWhole(t *testing.T) {
	d, value := newDB(t), strings.Repeat("v", MaxValue)
	d.do("HSET", "h", "kept", "1")
	for i := range maxRead / MaxValue {
		d.do("HSET", "h", strconv.Itoa(i), value)
		d.do("HPEXPIRE", "h", "1", "FIELDS", "1", strconv.Itoa(i))
	}
	d.now++
	d.expire(FirstAlarm(), maxRead/MaxValue)
	d.want("HLEN h", ":1", "HKEYS h", `*["kept"]`)
}

func TestARequestOverItsLimitIsPutOffOnlyOnce(t *testing.T) {
	d := newDB(t)
	members := []string{"SADD", "{t}s"}
	for i := range 20_000 {
		members = append(members, strconv.Itoa(i))
	}
	var r Request
	r.Parse(toArgs(execOf(nil, append([][]string{{"HLEN", "{t}h"}, members}, slices.Repeat([][]string{{"SPOP", "{t}s"}}, 200)...)...)...))
	for _, want := range []error{ErrStillExpiring, errVisitsTooMany} {
		d.rent("{t}h", 1, 1) // Another field runs out before each try.
		d.fallBehind()
		effects, reply := r.Execute(d.state, kv.Turn{Time: d.now, Overdue: true}, RESP2, nil)
		if d.state.Apply(effects); !strings.Contains(string(reply), want.Error()) {
			t.Fatalf("got %q, want %v", reply, want)
		}
	}
}
