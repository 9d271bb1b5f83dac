package command

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnErasureShowsOnlyItsOwnRequestInTheFeed(t *testing.T) {
	d := newDB(t)
	if reply := d.do(strings.Fields("TRANSFER {a} gift 4 GIVE {a}coins {b}coins 30")...); !reply.failed() {
		t.Fatalf("the gift got %v", reply)
	}
	d.do(strings.Fields("TXN {a} forget 2 TAGERASE {a}")...)
	if shown := fmt.Sprintf("%s", requestsIn(d.effects)); shown != "[{forget OK}]" {
		t.Errorf("the feed shows %s", shown)
	}
}
