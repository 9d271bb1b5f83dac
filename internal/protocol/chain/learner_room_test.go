package chain

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestDeletesUseUpNoneOfAnExhaustedLearnersRoom(t *testing.T) {
	put := func(key string, size int) kv.Op {
		return kv.Op{Kind: kv.Put, Key: []byte(key), Value: make([]byte, size)}
	}
	del, count := kv.Op{Kind: kv.Clear, Key: []byte("dkey")}, put("cn", 8)
	for name, c := range map[string]struct {
		ops  []kv.Op
		adds bool
	}{
		"DEL":             {[]kv.Op{del, count}, false},
		"DEL in a TXN":    {[]kv.Op{del, count, put("rid", 100)}, false},
		"HDEL":            {[]kv.Op{{Kind: kv.Delete, Key: []byte("dkey"), Field: []byte("f")}, put("dkey", 9)}, false},
		"SET":             {[]kv.Op{put("dkey", 1), count}, true},
		"SET over a hash": {[]kv.Op{del, put("dkey", 500)}, true},
		"GETDEL in a TXN": {[]kv.Op{del, put("rid", 100_000)}, true},
	} {
		var e kv.Entry
		for _, op := range c.ops {
			e.Effects.Add(op)
		}
		if got := bytesAdded([]kv.Entry{e}); got > 0 != c.adds {
			t.Errorf("%s counts for %d bytes", name, got)
		}
	}
}
