package backup

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// lossOf returns that of a tag's chain, of two, which goes back to being empty.
func lossOf(tag string) *loss {
	const chains = 2
	m := &Manifest{Chains: make([]ChainFiles, chains)}
	return &loss{Mended: Mended{Manifest: m}, now: m.layout(), chain: view.EvenChain(view.SlotOf([]byte(tag)), chains),
		excerpt: command.NewExcerpt(nil), outcomes: map[command.Serial][]byte{}, listed: map[transferName]bool{}, spent: map[transferName]bool{},
		undone: map[undoneHalf]bool{}}
}

func execute(t *testing.T, state kv.Reader, line string) kv.Batch {
	r := new(command.Request)
	if err := r.Parse(bytes.Fields([]byte(line))); err != nil {
		t.Fatal(err)
	}
	effects, _ := r.Execute(state, kv.Turn{}, command.RESP2, nil)
	return effects
}

// pendingSwap returns the losses of a transfer's two chains, which both go back to when only its home had it.
func pendingSwap(t *testing.T) (home, away *loss, number command.Serial, parcel command.Parcel) {
	home, away, state := lossOf("{a}"), lossOf("{b}"), kv.NewMemory()
	for _, line := range []string{"SET {a}coins 1", "TRANSFER {a} swap NOWAIT 4 GIVE {a}coins {b}coins 1 4 GIVE {b}gems {a}gems 1"} {
		state.Apply(execute(t, state, line))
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

func TestADroppedAttemptsListCountsOnlyForAHalfThatIsLost(t *testing.T) {
	home, away, number, _ := pendingSwap(t)
	lines := []listedTransfer{{Home: home.chain, Away: away.chain, Number: number, ID: []byte("swap")}}
	home.noteLines(lines, true)
	away.noteLines(lines, true)
	if len(home.Crossings) != 0 || len(away.Crossings) != 1 {
		t.Errorf("the chain that keeps its half lists %v, and the other %v", home.Crossings, away.Crossings)
	}
}

func TestATransferThatIsPendingAtALaterCutHasItsHalfThere(t *testing.T) {
	home, _, number, _ := pendingSwap(t)
	count := func(tag string, lastBefore command.Serial) int {
		return len((&tagHistory{tag: []byte(tag), stay: stay{excerpt: home.excerpt, lastBefore: lastBefore}}).pending())
	}
	if own, others, older := count("a", 0), count("b", 0), count("a", number); own != 1 || others != 0 || older != 0 {
		t.Errorf("it finds %d of its own, %d of another tag's, and %d from before the cut", own, others, older)
	}
}

// Each restore can learn of the transfer only from the one before.
func TestTwoChainsThatAreLostByTurnsKeepListingATransfer(t *testing.T) {
	home, away, number, parcel := pendingSwap(t)
	state, delivery := kv.NewMemory(), new(command.Request)
	if err := delivery.Parse(parcel.Delivery(home.chain, 0)); err != nil {
		t.Fatal(err)
	}
	state.Apply(execute(t, state, "SET {b}gems 1"))
	effects, _ := delivery.Execute(state, kv.Turn{}, command.RESP2, nil)
	delivered, found := command.DeliveryIn(effects)
	if !found || delivered.Refused || delivered.Number != number {
		t.Fatalf("the delivery is %+v", delivered)
	}
	var spent kv.Batch
	delivered.SpendID(&spent, view.EvenSlots(home.chain, 2))

	last := lossOf("{a}")
	last.noteDelivery(away.chain, delivered, nil)
	for i, tag := range []string{"{b}", "{a}", "{b}", "{a}"} {
		next := lossOf(tag)
		next.noteListed(last.receipts)
		if len(next.Crossings) != 1 || next.Crossings[0].ID != "swap" || next.Crossings[0].Undone != "both" {
			t.Fatalf("restore %d lists %v", i+2, next.Crossings)
		} else if tag == "{a}" && !bytes.Contains(next.receipts, spent) {
			t.Fatalf("restore %d frees the ID", i+2)
		}
		last = next
	}
}

func TestASecondLostChainLearnsTheOutcomesThatTheFirstHasPutBack(t *testing.T) {
	for word, refunded := range map[string]bool{"DONE": false, "REFUSED": true} {
		home, _, number, parcel := pendingSwap(t)
		var step kv.Batch
		command.Settled{Number: number, Refunded: refunded}.Remember(&step, command.Route{Origin: home.chain}, parcel)
		home.noteListed(step)
		if outcome := home.outcomes[number]; !bytes.Contains(outcome, []byte(word)) {
			t.Errorf("a transfer that was %s is settled as %q", word, outcome)
		}
	}
}

// Both slots have left the chains that ran the transfer, so the lines name neither lost chain as its home.
func TestLinesFollowTheirSlotsToOtherChains(t *testing.T) {
	_, _, number, parcel := pendingSwap(t)
	last := lossOf("{a}")
	line := listedTransfer{Home: 7, Away: 8, Number: number, HomeSlot: new(parcel.Home()), Slot: new(parcel.Away()), Receipt: parcel.DoneReceipt()}
	last.listHalf(line, Crossing{ID: "swap", Undone: "home"})
	for i, tag := range []string{"{b}", "{a}", "{b}", "{a}"} {
		next := lossOf(tag)
		next.widen(9)
		next.source, next.cluster, next.strayed = &source{Manifest: next.Manifest}, new(cluster), true
		next.noteListed(last.receipts)
		if err := next.listInherited(t.Context()); err != nil || len(next.Crossings) != 1 || next.Crossings[0].Undone != "both" {
			t.Fatalf("restore %d lists %v: %v", i+2, next.Crossings, err)
		} else if tag == "{a}" && !bytes.Contains(next.receipts, line.Receipt) {
			t.Fatalf("restore %d frees the ID", i+2)
		}
		last = next
	}
}
