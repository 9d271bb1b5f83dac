package command

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// C9. Each sale's first part has been settled, so only payees' parts are left.
func TestPayeesPartsAreForgottenInPiecesToo(t *testing.T) {
	p := newPair(t)
	p.home.format, p.away.format = format.Known.Newest, format.Known.Newest
	payee := "{c}" + strings.Repeat("x", 700)
	const sales = 600
	p.home.want(fmt.Sprint("SET {a}coins ", 2*sales), "+OK")
	for sale := range sales {
		p.home.want(fmt.Sprintf("TRANSFER {a} sale-%d NOWAIT 4 GIVE {a}coins {b}coins 1 4 GIVE {a}coins %s 1", sale, payee), "+PENDING")
		p.carry(p.home.pending()[sale].number)
	}
	pieces := 0
	for more := true; more; pieces++ {
		effects, left := ForgetTransfersFrom(p.home.state, view.EvenSlots(0, 1))
		p.home.state.Apply(effects)
		more = left
	}
	if pieces < 2 || len(p.home.pending()) > 0 {
		t.Errorf("%d pieces leave %d parts", pieces, len(p.home.pending()))
	}
}
