package backup

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/kv"
	"github.com/tallow-arcade/picket/internal/view"
)

// pendingSwap returns the losses of a transfer's two chains, which both go back to when only its home had it.
func pendingSwap(t *testing.T) (home, away *loss, number command.Serial, parcel command.Parcel) {
	const chains = 2
	lossOf := func(tag string) *loss {
		return &loss{Mended: Mended{Manifest: &Manifest{Chains: make([]ChainFiles, chains)}}, chain: view.SlotOf([]byte(tag)).Chain(chains),
			excerpt: command.NewExcerpt(nil), outcomes: map[command.Serial][]byte{}, listed: map[transferName]bool{}, spent: map[transferName]bool{}}
	}
	home, away, state := lossOf("{a}"), lossOf("{b}"), kv.NewMemory()
	for _, line := range []string{"SET {a}coins 1", "TRANSFER {a} swap NOWAIT 4 GIVE {a}coins {b}coins 1 4 GIVE {b}gems {a}gems 1"} {
		r := new(command.Request)
		if err := r.Parse(bytes.Fields([]byte(line))); err != nil {
			t.Fatal(err)
		}
		effects, _ := r.Execute(state, kv.Turn{}, command.RESP2, nil)
		state.Apply(effects)
	}
	home.excerpt.Apply(state.Dump())
	number = command.LastSerial(state)
	parcel, pending := command.ParcelIn(state, number)
	if !pending || home.chain == away.chain {
		t.Fatal("no transfer is pending between two chains")
	}
	return home, away, number, parcel
}

func expectRemedy(t *testing.T, l *loss) {
	t.Helper()
	if len(l.Crossings) != 1 || l.Crossings[0].ID != "swap" || l.Crossings[0].Undone != "remedy" {
		t.Errorf("the second restore lists %v", l.Crossings)
	}
}

func TestATransferThatAnErasureEndedIsListedByItsOtherChain(t *testing.T) {
	home, away, number, _ := pendingSwap(t)
	home.Erased = []string{"{a}"}
	home.endIfErased(number)
	away.noteListed(home.receipts)
	expectRemedy(t, away)
}

func TestAPendingTransferWhoseAwayHalfWasListedIsDone(t *testing.T) {
	home, away, number, parcel := pendingSwap(t)
	away.listHalf(listedTransfer{Home: home.chain, Away: away.chain, Number: number}, Crossing{ID: parcel.ID(), Undone: "away"})
	home.noteListed(away.receipts)
	expectRemedy(t, home)
	if outcome := home.outcomes[number]; !bytes.HasSuffix(outcome, []byte("DONE")) {
		t.Errorf("it is settled as %q", outcome)
	}
}
