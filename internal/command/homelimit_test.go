package command

import (
	"fmt"
	"testing"
)

func TestALimitAtHomeCountsWhatPendingTransfersMayBring(t *testing.T) {
	const hat, skin = "5 HGIVE {drop}stock {p}items hat 1", "4 SGIVE {drop}skins {p}skins %s"
	for name, claim := range map[string]func(n int) string{
		"a count":                func(int) string { return "6 REQUIRE LT 2 HGET {p}items hat " + hat },
		"a check after the gift": func(int) string { return hat + " 6 REQUIRE LE 2 HGET {p}items hat" },
		"a set's size":           func(n int) string { return "5 REQUIRE LT 2 SCARD {p}skins " + fmt.Sprintf(skin, fmt.Sprint(n)) },
		"a ledger's length":      func(int) string { return "5 REQUIRE LT 2 XLEN {p}log 5 XADD {p}log * got hat " + hat },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDB(t)
			request := func(n int) string { return fmt.Sprintf("TRANSFER {p} claim-%d NOWAIT %s", n, claim(n)) }
			d.want("HSET {drop}stock hat 100", ":1", "SADD {drop}skins 1 2 3", ":3", request(1), "+PENDING", request(2), "+PENDING")
			if d.want(request(3), said(ErrTransferPending)); len(d.effects) > 0 || d.request.PutOff() != ErrTransferPending {
				t.Fatalf("the third claim has the effects %q, and is put off by %v", d.effects, d.request.PutOff())
			}
			d.want(request(2), "+PENDING", "OUTCOME {p} claim-3", "nil($-1)")
			for _, p := range d.pending() {
				d.finish(p.number)
			}
			if got := d.say(request(3)); got[:8] != "-REFUSED" {
				t.Errorf("beyond the limit, a claim gets %s", got)
			}
			d.checkCounts()
		})
	}
}

func TestALimitAtHomeWaitsOnlyForWhatCouldBreakIt(t *testing.T) {
	claim := func(id, player, item string) string {
		return fmt.Sprintf("TRANSFER %s %s NOWAIT 6 REQUIRE LT 1 HGET %[1]sitems %[3]s 5 HGIVE {drop}stock %[1]sitems %[3]s 1", player, id, item)
	}
	d := newDB(t)
	d.want("HSET {drop}stock sword 5", ":1", claim("1", "{p}", "hat"), "+PENDING")
	soldOut := LastSerial(d.state)
	d.want(claim("2", "{p}", "sword"), "+PENDING", claim("3", "{q}", "hat"), "+PENDING", claim("4", "{p}", "hat"), said(ErrTransferPending))
	d.finish(soldOut)
	d.want(claim("4", "{p}", "hat"), "+PENDING")

	// A gift that is refused comes back.
	d.want("HSET {r}items hat 1", ":1", "TRANSFER {r} gift NOWAIT 5 HGIVE {r}items {s}items hat 1", "+PENDING", claim("5", "{r}", "hat"), said(ErrTransferPending))
}
