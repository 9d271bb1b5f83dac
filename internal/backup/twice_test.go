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

func TestATransferThatAnErasureEndedIsListedByItsOtherChain(t *testing.T) {
	home, away, number, _ := pendingSwap(t)
	home.Erased = []string{"{a}"}
	home.endIfErased(number)
	away.noteListed(home.receipts)
	if len(away.Crossings) != 1 || away.Crossings[0].ID != "swap" || away.Crossings[0].Undone != "remedy" {
		t.Errorf("the second restore lists %v", away.Crossings)
	}
}

func TestASecondLostChainLearnsTheOutcomesThatTheFirstHasPutBack(t *testing.T) {
	for word, refunded := range map[string]bool{"DONE": false, "REFUSED": true} {
		home, _, number, parcel := pendingSwap(t)
		var step kv.Batch
		command.Settled{Number: number, Refunded: refunded}.Remember(&step, home.chain, parcel)
		home.noteListed(step)
		if outcome := home.outcomes[number]; !bytes.Contains(outcome, []byte(word)) {
			t.Errorf("a transfer that was %s is settled as %q", word, outcome)
		}
	}
}
