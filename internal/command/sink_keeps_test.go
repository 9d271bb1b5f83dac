package command

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

// keepsSeen is a sink that notes what its request keeps at the first piece, and at most.
type keepsSeen struct {
	Request
	first, most int
}

func (*keepsSeen) IsFar() bool       { return false }
func (*keepsSeen) MayTakeLong() bool { return true }

func (k *keepsSeen) Spill([]byte) bool {
	k.first, k.most = cmp.Or(k.first, k.Keeps()), max(k.most, k.Keeps())
	return true
}

func TestAnExecsFirstPieceClaimsItsLaterResults(t *testing.T) {
	d := newDB(t)
	set, hash, sorted := []string{"SADD", "{t}s"}, []string{"HSET", "{t}h"}, []string{"ZADD", "{t}z"}
	for i := range 1200 {
		name := fmt.Sprintf("%01000d", i)
		set, hash, sorted = append(set, name), append(hash, name, "v"), append(sorted, "1", name)
	}
	d.do(set...)
	d.do(hash...)
	d.do(sorted...)
	for _, later := range []string{
		"EVAL_RO return(redis.call('SMEMBERS',KEYS[1])) 1 {t}s", "SUNION {t}s", "SINTER {t}s", "SDIFF {t}s",
		"ZUNION 1 {t}z", "ZINTER 1 {t}z", "ZDIFF 1 {t}z", "SRANDMEMBER {t}s 1200", "HRANDFIELD {t}h 1200", "ZRANDMEMBER {t}z 1200",
	} {
		var k keepsSeen
		if err := k.Parse(toArgs(execOf(nil, []string{"HGETALL", "{t}h"}, strings.Fields(later))...)); err != nil {
			t.Fatal(err)
		}
		k.SpillTo(&k)
		if k.Read(d.state, nil, RESP2, nil); k.most < 1_200_000 || k.first < k.most {
			t.Errorf("%s: it kept %d bytes at first, and then %d", later, k.first, k.most)
		}
	}
}
