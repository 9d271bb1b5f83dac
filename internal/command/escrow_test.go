package command

import (
	"testing"
)

func TestAStackIsHeldWhetherItLeftWholeOrByCount(t *testing.T) {
	const whole, one = "5 HMOVE {a}bag {b}bag arrows 3", "5 HGIVE {a}bag {b}bag arrows 1"
	for _, steps := range [][2]string{{whole, one}, {one, whole}, {"6 HGIVE {a}bag {b}bag arrows 3 PRUNE", whole}} {
		d, gift := newDB(t), "TRANSFER {a} gift NOWAIT "+steps[1]
		d.want("HSET {a}bag arrows 3", ":1", "TRANSFER {a} sale NOWAIT "+steps[0]+" 4 GIVE {b}c {a}c 5", "+PENDING", gift, said(ErrInEscrow),
			"TRANSFER {a} more 5 HMOVE {a}bag {b}bag arrow 3", `-REFUSED step 1: HMOVE does not find the item with that value: key "{a}bag", found nil`,
			"TRANSFER {a} other 5 HGIVE {a}bag {b}bag apples 1", `-REFUSED step 1: HGIVE has too little to take: key "{a}bag", found nil`)
		d.finish(LastSerial(d.state))
		d.want(gift, "+PENDING")
	}
}

func TestAPayeesShareIsNotHeldOnceTheSaleIsDone(t *testing.T) {
	const next, short = "TRANSFER {buyer} next 4 GIVE {buyer}c {b}c 1", `-REFUSED step 1: GIVE has too little to take: key "{buyer}c", found "0"`
	for _, c := range []struct {
		item string
		want string
	}{{"level-9", short}, {"level-1", said(ErrInEscrow)}} {
		d := startSale(t, c.item)
		d.finish(d.pending()[0].number)
		d.want("SET {buyer}c 0", "+OK", next, c.want)
		for _, p := range d.pending() {
			d.finish(p.number)
		}
		d.state.Fields(escrowKey, nil, func(field, _ []byte) bool { t.Errorf("the escrow keeps %q", field); return true })
	}
}
