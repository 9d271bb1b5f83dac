package command

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestAScriptEndsNoRentalByAJumpInDoubt(t *testing.T) {
	const sweep = "return redis.call('zremrangebyscore', KEYS[1], 0, redis.call('time')[1])"
	d := newDB(t)
	d.do("ZADD", "{t}rentals", fmt.Sprint(d.now.Time().Unix()+60), "kart")
	d.now += 3_600_000
	d.doubt = kv.Doubt{Span: 3_600_000}
	d.gives("-UNAVAILABLE...", evalOf(sweep, "{t}rentals")...)
	d.gives("-UNAVAILABLE...", "EVAL_RO", "return redis.pcall('time')", "1", "{t}rentals")
	d.gives(":1", "ZCARD", "{t}rentals")

	d.doubt = kv.Doubt{Span: d.now} // Two clocks agree, which is too few to delete by, but enough to sell by.
	d.gives(":1", evalOf(sweep, "{t}rentals")...)
}

func TestAScriptGetsTheTimeFromClocksAFewSecondsApart(t *testing.T) {
	d := newDB(t)
	d.doubt = kv.Doubt{Span: 3000}
	d.gives(fmt.Sprint(":", d.now.Time().Unix()), evalOf("return tonumber(redis.call('time')[1])", "{t}n")...)
	d.doubt = kv.Doubt{Span: 10_000}
	d.gives("-UNAVAILABLE...", evalOf("return redis.call('time')", "{t}n")...)
}

func TestALongScriptDoesNotWaitForAKeyThatOnlyMayBeDue(t *testing.T) {
	for _, doubt := range []kv.Doubt{{Span: 60_000}, {Span: 60_000, Bound: kv.Unknown}} {
		d := newDB(t)
		d.do("SET", "{t}pass", "gold", "PX", "10")
		d.now, d.doubt = d.now+20, doubt
		d.do(evalOf("local n = 0 for i = 1, 100000 do n = n + i end return redis.call('exists', '{t}pass')", "{t}n")...)
		if why := d.request.PutOff(); why != ErrMayBeDue {
			t.Errorf("with %+v, it is put off with: %v", doubt, why)
		}
	}
}

func TestAScriptsMicrosecondsCountTheWritesOfItsMillisecond(t *testing.T) {
	d := newDB(t)
	d.do(evalOf("return tonumber(redis.call('time')[2])", "{t}n")...)
	if _, out := d.request.Execute(d.state, kv.Turn{Time: 5_123, Micros: 7, Format: d.format}, RESP2, nil); string(out) != ":123007\r\n" {
		t.Errorf("it gives %q", out)
	}
}

func TestADisputedTimeServesLifetimesButNoScript(t *testing.T) {
	d := newDB(t)
	d.doubt = kv.Doubt{Span: d.now, Bound: kv.Disputed}
	d.gives("-UNAVAILABLE...", evalOf("return redis.call('time')", "{t}n")...)
	d.gives("+OK", "SET", "{t}pass", "gold", "EX", "60")
}
