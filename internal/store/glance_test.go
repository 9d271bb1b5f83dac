package store

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/blob"
)

func parsed(t *testing.T, line string) *command.Request {
	r := new(command.Request)
	must(t, r.Parse(bytes.Fields([]byte(line))))
	return r
}

// A glance gives up at a value in a blob, part of the way through a command. The command must still come to an end.
func TestAGlanceAnswersAsAReadingDoesOrSaysThatItCannot(t *testing.T) {
	const now = kv.Timestamp(1000)
	for _, size := range []int{3, 40, blob.MaxInline + 1} {
		s, value, seq := roomyStore(t, vfs.NewMem()), strings.Repeat("v", size), view.Seq(0)
		c := s.Chain(1)
		write := func(line string, args ...any) {
			state := c.Read()
			effects, _ := parsed(t, fmt.Sprintf(line, args...)).Execute(state, kv.Turn{Time: now, Format: format.Known.Newest}, command.RESP2, nil)
			state.Close()
			seq++
			e := entry(seq)
			e.Effects = effects
			s.commit(1, e)
		}
		write("SET string %s EX 100", value)
		for i := range 300 {
			write("HSET hash f%d %s", i, value)
			write("SADD set m%d", i)
			write("ZADD sorted %d m%d", i, i)
			write("XADD stream 1-%d f %s", i+1, value)
		}
		for _, line := range []string{
			"GET string", "STRLEN string", "TTL string", "GET hash", "TYPE string", "HGET hash f7", "HGET hash absent", "HGETALL hash", "HKEYS hash",
			"HVALS hash", "HGETALL set", "HMGET hash f1 f2 f3 f4 f5 f6 f7 f8 f9 absent f299", "HRANDFIELD hash 3 WITHVALUES", "HRANDFIELD hash -200",
			"HSCAN hash 0", "SMEMBERS set", "SISMEMBER set m5", "SRANDMEMBER set", "ZRANGE sorted 0 -1 WITHSCORES", "ZRANK sorted m77",
			"XRANGE stream - +", "XREVRANGE stream 1-200 - COUNT 5",
		} {
			request, state := parsed(t, line), c.Read()
			want := request.Read(state, now, command.RESP3, nil)
			state.Close()

			var g Glance
			s.Aim(&g, 1, request.OnlyKey())
			g.Attach(c)
			if g.Fetch(true); !g.Open() {
				t.Fatalf("values of %d bytes: the key of %s is not at hand", size, line)
			}
			got := request.Read(&g, now, command.RESP3, make([]byte, 0, 1000))
			if sufficed := g.Close(); sufficed && !bytes.Equal(got, want) || !sufficed && size <= blob.MaxInline {
				t.Errorf("values of %d bytes: %s gave %.80q (sufficed: %t), and a reading %.80q", size, line, got, sufficed, want)
			}
		}
	}
}

func TestAGlanceShowsNeitherPartOfAnEntryNorAColdKeyAsAbsent(t *testing.T) {
	s, _ := coldStore(t, put("dkey", "", []byte("value")))
	c := s.Chain(1)
	opens := func() bool {
		var g Glance
		s.Aim(&g, 1, []byte("dkey"))
		g.Attach(c)
		return g.Open() && g.Close()
	}
	if opens() {
		t.Error("it opened at a key that is only on the disk")
	}
	if s.get(1, "dkey", ""); !opens() {
		t.Error("it did not open at a key in the cache")
	}
	if c.midEntry.Store(true); opens() {
		t.Error("it opened amid an entry")
	}
}
