package duty

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// counter is a head that recounts too.
type counter struct {
	*head
	t       *testing.T
	recount chain.Duty
	pages   int
	// afterPage runs between the reading of a page and its use.
	afterPage func()
}

func newCounter(t *testing.T) *counter {
	c := &counter{head: newHead(new(Pacer)), t: t, afterPage: func() {}}
	c.takeOver()
	return c
}

func (c *counter) takeOver() {
	c.recount = Recount(new(Pacer), func(dryRun func(kv.Reader)) {
		dryRun(c.state)
		c.pages++
		c.afterPage()
	})
}

func (c *counter) log(effects kv.Batch) {
	c.head.log(effects)
	c.recount.Logged(kv.Entry{Effects: effects})
}

func (c *counter) try(line string) (kv.Batch, string) {
	var r command.Request
	if err := r.Parse(bytes.Fields([]byte(line))); err != nil {
		c.t.Fatal(err)
	}
	effects, reply := r.Execute(c.state, c.turn, command.RESP2, nil)
	return effects, strings.TrimSpace(string(reply))
}

func (c *counter) want(pairs ...string) {
	c.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		effects, reply := c.try(pairs[0])
		if c.log(effects); reply != pairs[1] {
			c.t.Errorf("%s: got %s, want %s", pairs[0], reply, pairs[1])
		}
	}
}

// logAllBut logs a part of the effects, as an earlier release could.
func (c *counter) logAllBut(effects kv.Batch, lost func(kv.Op) bool) {
	var part kv.Batch
	for op := range effects.Ops() {
		if !lost(op) {
			part.Add(op)
		}
	}
	c.log(part)
}

func isHeader(op kv.Op) bool { return op.Key[0] == kv.SpaceData && len(op.Field) == 0 }

// miscount makes a hash of one field that claims three.
func (c *counter) miscount(key string) {
	c.want("HSET "+key+" a 1 b 1 kept 1", ":3")
	effects, _ := c.try("HDEL " + key + " a b")
	c.logAllBut(effects, isHeader)
}

func (c *counter) run() {
	for range 200 {
		if c.step(c.turn.Time + 25); c.recount.Due(c.turn) {
			c.log(c.recount.Execute(c.state, c.turn))
		}
	}
}

func TestARecountMendsHalfAnExpiry(t *testing.T) {
	c := newCounter(t)
	c.set(t, 3500, 1<<40)
	c.miscount("counted")
	c.miscount("emptied")
	c.want("HDEL emptied kept", ":1", "EXISTS emptied", ":1",
		"HSET passed a 1 b 1 kept 1", ":3", "HPEXPIREAT passed 10 FIELDS 2 a b", "*2\r\n:1\r\n:1")
	effects, _ := command.Expire(c.state, 10, command.FirstAlarm(), 8)
	c.logAllBut(effects, func(op kv.Op) bool { return isHeader(op) || bytes.HasSuffix(op.Field, []byte("b")) })
	c.want("HLEN counted", ":3", "HLEN passed", ":3", "HEXISTS passed b", ":1")
	c.afterPage = func() {
		if c.pages == 2 {
			c.takeOver()
		}
	}
	c.run()
	c.want("HLEN counted", ":1", "EXISTS emptied", ":0", "HLEN passed", ":1", "HEXISTS passed b", ":0")
	if size := command.Size(c.state); size != 3502 {
		t.Errorf("the chain counts %d keys", size)
	}
	pages := c.pages
	c.takeOver()
	if c.run(); c.pages != pages || c.recount.Due(c.turn) {
		t.Errorf("the next head reads %d pages", c.pages-pages)
	}
}

func TestARecountGoesOnBesideWrites(t *testing.T) {
	for page := 1; page <= 2; page++ {
		for _, writes := range [][]string{
			{"DEL h", ":1", "HSET h x 1 y 1 z 1", ":3"},
			{"HSET h x 1 y 1", ":2"},
			{"RENAME h {h}1", "+OK", "HSET {h}1 x 1 y 1", ":2"},
		} {
			c := newCounter(t)
			c.miscount("h")
			c.afterPage = func() {
				if c.pages == page {
					c.want(writes...)
				}
			}
			c.run()
			c.want("HLEN "+strings.Fields(writes[len(writes)-2])[1], ":3")
		}
	}
}

func TestARecountBeginsAgainIfSuchAHashMayHaveComeSince(t *testing.T) {
	for i, cause := range []func(*counter){
		func(c *counter) { // A count that ended before format 7 has another stamp.
			for op := range (command.Recount{}).Store(c.state).Ops() {
				var effects kv.Batch
				effects.Add(kv.Op{Kind: kv.Put, Key: op.Key, Value: make([]byte, len(op.Value))})
				c.log(effects)
			}
			c.takeOver()
		},
		func(c *counter) { c.log(kv.RestoreStep(kv.Restoration{Backup: "old", Done: true}, nil)) },
		func(c *counter) {
			effects, _ := command.RestoreTag(c.state, c.turn, []byte("tag"), "id", nil)
			c.log(effects)
		},
		func(c *counter) { c.want("COPY h {h}1", ":1") },
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			c := newCounter(t)
			if c.run(); c.pages > 0 {
				t.Error("an empty chain is read")
			}
			c.miscount("h")
			cause(c)
			c.run()
			c.want("HLEN h", ":1")
		})
	}
}

// unlisted is a reading whose list of keys ends in damage at the key whose name ends in its suffix.
type unlisted struct{ holed }

func (u *unlisted) Keys(from []byte, yield func(key []byte) bool) {
	u.Reader.Keys(from, func(key []byte) bool {
		if bytes.HasSuffix(key, []byte(u.suffix)) {
			u.err = chain.ErrDamaged
			return false
		}
		return yield(key)
	})
}

func TestARecountPassesOverWhatItCannotRead(t *testing.T) {
	for name, damage := range map[string]func(holed) kv.Reader{
		"value": func(h holed) kv.Reader { return &h },
		"list":  func(h holed) kv.Reader { return &unlisted{h} },
	} {
		t.Run(name, func(t *testing.T) {
			c, damaged := newCounter(t), "-5"
			takeOver := func() {
				c.recount = Recount(new(Pacer), func(dryRun func(kv.Reader)) {
					dryRun(damage(holed{Reader: c.state, suffix: damaged}))
					c.pages++
				})
			}
			runToAPause := func() {
				for pages := -1; pages != c.pages; c.run() {
					if pages = c.pages; pages > 2*view.SlotCount {
						t.Fatal("it reads on without a pause")
					}
				}
			}
			for i := range 10 {
				c.miscount(fmt.Sprint("h-", i))
			}
			takeOver()
			runToAPause()
			c.want("HLEN h-5", ":3")
			for i := range 10 {
				if i != 5 {
					c.want(fmt.Sprint("HLEN h-", i), ":1")
				}
			}

			takeOver() // The next head knows that something is left.
			runToAPause()
			damaged = "mended"
			c.turn.Time += kv.Timestamp(recountRetryAfter.Milliseconds())
			c.run()
			c.want("HLEN h-5", ":1")
			if c.turn.Steady += recountLongestWait; c.recount.Due(c.turn) {
				t.Error("the recount does not end")
			}
		})
	}
}
