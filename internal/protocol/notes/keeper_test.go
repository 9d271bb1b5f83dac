package notes

import (
	"slices"
	"strings"
	"testing"
)

func newKeeper(witnesses, previous string) *Keeper {
	panel := Panel{Epoch: 1, Group: "g", Witnesses: strings.Fields(witnesses)}
	if previous != "" {
		panel.Previous = strings.Fields(previous)
	}
	return NewKeeper([]string{"m2", "m3"}, 0, panel)
}

func named(name string) Acceptor { return Acceptor{Name: name, Manager: name[0] == 'm'} }

// hear plays one call to each acceptor. Those in the list have a note of term 1, or have none (-), or have
// yet to be tried (?), or are down and declared lost (!). The others are down.
func hear(k *Keeper, list string) {
	words := strings.Fields(list)
	for _, name := range strings.Fields("m2 m3 a b c d e") {
		switch {
		case slices.Contains(words, name):
			k.Record(named(name), &Note{Term: 1})
		case slices.Contains(words, name+"-"):
			k.Record(named(name), &Note{})
		case !slices.Contains(words, name+"?"):
			k.Record(named(name), nil)
		}
		if slices.Contains(words, name+"!") {
			k.Excuse(name)
		}
	}
}

func TestQuorum(t *testing.T) {
	for _, test := range []struct {
		witnesses, previous, answer string
		synced, floor               bool
	}{
		{"", "", "m2", false, false},
		{"", "", "m2 m3", true, true},
		{"a b c", "", "m2 m3", true, true},
		{"a b c", "", "m2 m3 a?", true, false},
		{"a b c", "", "m2 a b", true, true},
		{"a b c", "", "m2 a b c?", true, false},
		{"a b c", "", "m2 a", false, false},
		{"a b c", "", "a b c", false, false},
		{"a b c", "", "m2 a b-", false, false},
		{"a b c", "", "m2 a b- c-", false, true},
		{"a b c", "", "m2 a b!", false, false},
		{"a b c", "", "m2 a b! c!", true, true},
		{"a b c", "", "a! b! c!", false, false},
		{"a b c d", "", "m2 a b", false, false},
		{"c d e", "a b c", "m2 c d e", false, false},
		{"c d e", "a b c", "m2 a b c", false, false},
		{"c d e", "a b c", "m2 a c d", true, true},
	} {
		k := newKeeper(test.witnesses, test.previous)
		hear(k, test.answer)
		_, known := k.Floor()
		if synced := k.Synced(Note{Term: 1}); synced != test.synced || known != test.floor || known != (k.Outgoing().Term == 1) {
			t.Errorf("%+v: synced is %v, floor is %v, and it sends %+v", test, synced, known, k.Outgoing())
		}
	}
}

func TestALostWitnessCountsAgainOnceItAnswers(t *testing.T) {
	k := newKeeper("a b c", "")
	hear(k, "m2 a b! c!")
	k.Record(named("b"), &Note{Term: 1})
	k.Record(named("a"), &Note{Term: 2})
	k.Record(named("m2"), &Note{Term: 2})
	if k.Synced(Note{Term: 2}) {
		t.Error("a quorum did without b")
	}
}

// A run that began a change, which reached only m3, must not outrank the next run's change, made while m3 is away.
func TestEachRunOutnumbersThePanelsOfTheLast(t *testing.T) {
	held := map[string]Note{}
	exchange := func(k *Keeper, reached string) {
		note := k.Outgoing()
		for _, name := range strings.Fields("m2 m3 a b c d e") {
			if !strings.Contains(reached, name) {
				k.Record(named(name), nil)
				continue
			}
			held[name] = held[name].Merge(note)
			k.Record(named(name), new(held[name]))
		}
	}
	run := func(witnesses string, exchanges ...string) *Keeper {
		k := newKeeper("a b c", "")
		k.Appoint("g", strings.Fields(witnesses))
		for _, reached := range exchanges {
			exchange(k, reached)
		}
		return k
	}
	const most = "m2 a b c d e"
	run("a b d", most, most, "m3")
	stray := held["m3"].Panel
	if stray.Previous == nil {
		t.Fatalf("m3 has %+v, which is no change", stray)
	}
	joint := run("c d e", most, most).Note().Panel
	if joint.Previous == nil || joint.Epoch <= stray.Epoch {
		t.Errorf("the second run's panel is %+v, and m3 has %+v", joint, stray)
	}
	if last := run("c d e", most, most, most, most).Note().Panel; last.Previous != nil || strings.Join(last.Witnesses, " ") != "c d e" {
		t.Errorf("without m3 the change ends at %+v", last)
	}
}

// The disk took term 5 from an earlier floor, so it has no record of the vote, and since then every acceptor has forgotten.
func TestNoVoteInTheTermOnTheDisk(t *testing.T) {
	k := NewKeeper([]string{"m2", "m3"}, 5, Panel{})
	hear(k, "m2 m3-")
	if floor, known := k.Floor(); !known || floor.AllowsVote(5, LogPosition{}) || !floor.AllowsVote(6, LogPosition{}) {
		t.Errorf("the floor is %+v", floor)
	}
}
