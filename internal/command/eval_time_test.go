package command

import (
	"fmt"
	"testing"

	"github.com/tallow-arcade/picket/internal/kv"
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
