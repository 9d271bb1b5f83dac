package command

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestLimits(t *testing.T) {
	key, value := "{t}"+strings.Repeat("k", MaxKey-3), strings.Repeat("v", MaxValue)
	d := newDB(t)
	var getdels [][]string
	for i := range 9 {
		d.do("SET", "{t}"+strconv.Itoa(i), value[10:])
		getdels = append(getdels, []string{"GETDEL", "{t}" + strconv.Itoa(i)})
	}
	manyMembers := []string{"SADD", key}
	for i := range 9000 {
		manyMembers = append(manyMembers, strconv.Itoa(i))
	}
	before := space(d.state, kv.SpaceData)

	for _, c := range []struct {
		want  error
		words []string
	}{
		{errKeyTooLong, []string{"GET", key + "x"}},
		{errKeyTooLong, []string{"TXN", key + "x", "id", "2", "INCR", "{t}"}},
		{errFieldTooLong, []string{"HSET", "h", "a", "1", key + "x", "1"}},
		{errFieldTooLong, []string{"SCAN", "0", "MATCH", key + "x"}},
		{errValueTooLong, []string{"SET", "k", value + "x"}},
		{errValueTooLong, []string{"APPEND", "{t}0", "01234567890"}},
		{errIDLength, txnOf(key[:MaxID+1], []string{"INCR", "{t}n"})},
		{errRequestTooLarge, []string{"MSET", "k", value, "k", value, "k", value, "k", value}},
		{errWritesTooMuch, manyMembers},
		{errWritesTooMuch, txnOf("appends", slices.Repeat([][]string{{"APPEND", "{t}0", "x"}}, 9)...)},
		{errWritesTooMuch, txnOf("getdels", getdels...)},
		{errReadsTooMuch, append([]string{"MGET"}, slices.Repeat([]string{"{t}0"}, 130)...)},
		{errReadsTooMuch, txnOf("lengths", slices.Repeat([][]string{{"REQUIRE", "GT", "0", "STRLEN", "{t}0"}}, 130)...)},
	} {
		if got := d.do(c.words...); !got.failed() || !strings.HasPrefix(got.text, c.want.Error()) || len(d.effects) > 200 {
			t.Errorf("%.20q: got %.100v and %d bytes of effects, want %v", c.words[:2], got.String(), len(d.effects), c.want)
		}
	}
	if !bytes.Equal(before, space(d.state, kv.SpaceData)) {
		t.Error("a refused request changed data")
	}

	for _, words := range [][]string{
		{"HSET", key, key, value},
		{"APPEND", "{t}0", "0123456789"},
		txnOf(key[:MaxID], getdels[:7]...),
	} {
		if got := d.do(words...); got.failed() {
			t.Errorf("%.20q at the limit: %v", words, got)
		}
	}
}

func TestOnlyAnUnknownNameIsErrUnknown(t *testing.T) {
	var r Request
	for line, want := range map[string]bool{"PING": true, "GET": false, "TXN k id 1 PING": false, "FCALL f 1": false} {
		if err := r.Parse(toArgs(strings.Fields(line)...)); err == nil || errors.Is(err, ErrUnknown) != want {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestListingARequestIDCountsTowardTheLimit(t *testing.T) {
	// CRC16 is linear, so bytes whose sum is 0 can be strung together in any order, and the sum stays 0.
	var parts []string
	for n := 0; len(parts) < 42; n++ {
		if part := []byte{byte(n >> 16), byte(n >> 8), byte(n)}; view.SlotOf(part) == 0 && !strings.ContainsAny(string(part), "{}") && view.SlotOf(append(part, 0, 0)) == 0 && view.SlotOf(append(part, 0)) == 0 {
			parts = append(parts, string(part))
		}
	}
	var keys []string
	for i := range 70_000 {
		keys = append(keys, "{"+parts[i%42]+parts[i/42%42]+parts[i/42/42]+"}")
	}
	d, id := newDB(t), strings.Repeat("r", MaxID)
	txn := func(steps ...[]string) reply {
		words := txnOf(id, steps...)
		words[1] = keys[0]
		return d.do(words...)
	}
	if r := txn(append([]string{"DEL"}, keys...)); r.text != OfAttempt(errWritesTooMuch).Error() || len(d.effects) > 0 {
		t.Errorf("it replies %v, with %d bytes of effects", r, len(d.effects))
	}
	grow := func(key string) []string { return []string{"SETRANGE", key, "1000000", "x"} }
	if r := txn(append([]string{"DEL"}, keys[:50_000]...), grow(keys[0]), grow(keys[1])); !strings.HasPrefix(r.text, errWritesTooMuch.Error()) || len(d.effects) > maxEffects {
		t.Errorf("it replies %v, with %d bytes of effects", r, len(d.effects))
	}
}

func TestRowsThatAreTooShortAreNotValid(t *testing.T) {
	key := appendKey(nil, 0, []byte("{t}k"))
	for _, op := range []kv.Op{
		{Key: key[:3], Value: []byte("s")}, {Key: key}, {Key: key, Value: []byte("l")}, {Key: key, Field: alarmField},
		{Key: key, Field: []byte("h")}, {Key: key, Field: []byte("d")}, {Key: []byte("r..id")}, {Key: scheduleKey, Field: []byte("x")},
	} {
		var rows kv.Batch
		op.Kind = kv.Put
		if rows.Add(op); ValidRows(rows) {
			t.Errorf("%q is taken for a row", rows)
		}
	}
}

// Such numbers take from ten to a thousand times as long as a lookup. Uncounted, they let a script hold its chain's writes for 12 s.
func TestNumbersThatAreSlowToReadSpendTheBudget(t *testing.T) {
	long := "1." + strings.Repeat("1", 5000)
	for _, words := range [][]string{
		{"INCRBYFLOAT", "k", long},
		{"INCRBYFLOAT", "k", long + "x"},
		{"ZADD", "k", long, "m"},
		{"ZADD", "k", "5e-324", "m"},
		{"ZADD", "k", "1e309", "m"},
		{"ZCOUNT", "k", "5e-324", "1"},
	} {
		var r Request
		if err := r.Parse(toArgs(words...)); err != nil {
			t.Fatal(err)
		}
		budget := kv.Budget(32)
		if r.Execute(kv.NewMemory(), kv.Turn{Budget: &budget, Format: format.Known.Newest}, RESP2, nil); !budget.Spent() {
			t.Errorf("%.30q leaves %d", words, budget)
		}
	}
	d := newDB(t)
	for amount, want := range map[string]string{"1e-4900": "0", "-1e-4900": "0", "4e-18": "0", "6e-18": "0.00000000000000001"} {
		d.gives(`"`+want+`"`, "INCRBYFLOAT", amount, amount)
	}
}
