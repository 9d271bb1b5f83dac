package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"
)

// The follower may be killed after any of a large hash's TXNs.
func TestEachPartOfALargeHashHasItsTimedFields(t *testing.T) {
	s, ctx := newSides(t), t.Context()
	picket, err := dialShard(ctx, rueidis.ClientOption{}, s.picket.Options().Addr)
	must(t, err)
	defer picket.conn.Close()
	picket.anyProcess = true
	var held *contents
	for round := range 3 {
		wanted := hashOf("k", map[string]member{})
		for i := range 15 {
			deadline := []int64{noDeadline, time.Now().Add(time.Hour).UnixMilli()}[min(i%3, 1)]
			wanted.add(fmt.Sprint(4*round+i), member{value: strings.Repeat(fmt.Sprint(round), 200_000), deadline: deadline})
		}
		d, parts := differenceOf("k", held, wanted), uint64(0)
		for txn, sum := range d.txns() {
			must(t, commit(ctx, s.Target, txn))
			parts++
			held, err = picket.read(ctx, picket.beginReads(ctx, []string{"k"})[0], func(int) error { return nil })
			must(t, err)
			if by, ok := (imprint{sum, noDeadline, parts}).becomes(held, d.timedFields()); !ok || by != noDeadline {
				t.Fatalf("round %d, part %d: got %d, %t", round, parts, by, ok)
			}
		}
		if parts < 2 {
			t.Fatal("the hash fits one TXN")
		}
	}
}
