package history

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

// story builds a record, one op after another, each 10 ms long.
type story struct {
	Record
	now      Time
	receipts map[string]int64
}

// newStory begins with enough faultless traffic to pass. The balance is then 111.
func newStory() *story {
	s := &story{Record: Record{Header: Header{Run: "test", Chains: 1}}, receipts: map[string]int64{"a": 100, "b": 10, "c": 1}}
	head := &Sight{Process: "p", View: 5, Role: "head", Lease: true}
	s.write("a", 100, OK, 100).watch(head)
	s.write("b", 10, OK, 110)
	s.write("c", 1, OK, 111)
	s.write("a", 100, OK, 100).Again = true
	s.write("dear", -500, Refused, 0)
	for range leastReads {
		s.read(111).watch(head)
	}
	return s
}

func (s *story) add(op Op) *Op {
	op.Call, op.Return = s.now.Add(time.Millisecond), s.now.Add(10*time.Millisecond)
	s.now = op.Return
	s.Ops = append(s.Ops, op)
	return &s.Ops[len(s.Ops)-1]
}

func (s *story) read(balance int64) *Op { return s.add(Op{Kind: Read, Outcome: OK, Balance: balance}) }

func (s *story) write(id string, amount int64, outcome Outcome, balance int64) *Op {
	return s.add(Op{Kind: Write, Request: Request{id, amount}, Outcome: outcome, Balance: balance})
}

func (s *story) audit() { s.add(Op{Kind: Audit, Outcome: OK, Receipts: maps.Clone(s.receipts)}) }

func (op *Op) watch(sight *Sight) { op.Before, op.After = sight, sight }

func broken(record Record) (claims []string) {
	for _, f := range Check(record) {
		if !f.Holds() {
			claims = append(claims, f.Claim)
		}
	}
	return claims
}

func TestCheck(t *testing.T) {
	for _, test := range []struct {
		name   string
		breaks string // part of the one claim that must fail
		tell   func(s *story)
	}{
		{"nothing amiss", "", func(s *story) {}},
		{"a write in doubt takes effect late", "", func(s *story) {
			s.write("d", 1000, InDoubt, 0)
			s.read(111)
			s.read(1111)
			s.receipts["d"] = 1000
		}},
		{"a write in doubt never takes effect", "", func(s *story) { s.write("d", 1000, Unanswered, 0); s.read(111) }},
		{"a retry reveals the first attempt", "", func(s *story) {
			s.write("d", 1000, InDoubt, 0)
			s.read(1111)
			s.write("d", 1000, TryAgain, 0)
			s.write("d", 1000, OK, 1111)
			s.receipts["d"] = 1000
		}},
		{"a restarted node knows an older view", "", func(s *story) {
			s.read(111).watch(&Sight{Process: "q", View: 4, Role: "tail", Lease: true})
		}},

		{"a stale read", "Porcupine", func(s *story) { s.read(110) }},
		{"a stale read among good ones of that value", "Porcupine", func(s *story) {
			s.write("d", 1000, OK, 1111)
			s.read(111)
			s.read(1111)
			s.receipts["d"] = 1000
		}},
		{"a read is rolled back", "Porcupine", func(s *story) { s.write("d", 1000, InDoubt, 0); s.read(1111); s.read(111) }},
		{"a peek is rolled back", "Porcupine", func(s *story) {
			s.write("d", 1000, InDoubt, 0)
			s.read(1111).Kind = Peek
			s.read(111)
		}},
		{"two heads", "Porcupine", func(s *story) {
			s.write("d", 1000, OK, 1111)
			s.write("e", 2000, OK, 2111)
			s.receipts["d"], s.receipts["e"] = 1000, 2000
		}},
		{"a needless refusal", "Porcupine", func(s *story) { s.write("d", -5, Refused, 0) }},
		{"UNAVAILABLE was applied before its retry", "Porcupine", func(s *story) {
			s.write("d", 1000, TryAgain, 0)
			s.read(1111)
			s.write("d", 1000, OK, 1111)
			s.receipts["d"] = 1000
		}},
		{"UNAVAILABLE was applied", "left no receipt", func(s *story) { s.write("d", 1000, TryAgain, 0); s.receipts["d"] = 1000 }},
		{"half of a refused TXN", "left no receipt", func(s *story) { s.receipts["dear"] = -500 }},
		{"a write from nowhere", "left no receipt", func(s *story) { s.receipts["z"] = 1 }},
		{"a lost write", "every acknowledged write", func(s *story) { delete(s.receipts, "b") }},
		{"a doubled write", "doubled", func(s *story) { s.receipts["b"] = 20 }},
		{"a repeat runs again", "first reply", func(s *story) { s.write("b", 10, OK, 121) }},
		{"a refusal is forgotten", "first reply", func(s *story) { s.write("dear", -500, OK, 0) }},
		{"a view goes back", "older view", func(s *story) { s.read(111).watch(&Sight{Process: "p", View: 4, Role: "tail", Lease: true}) }},
		{"a read without a lease", "no lease", func(s *story) { s.read(111).watch(&Sight{Process: "p", View: 5, Role: "tail"}) }},
		{"a deposed head", "not the head", func(s *story) {
			s.write("d", 1000, OK, 1111).watch(&Sight{Process: "p", View: 6, Role: "middle", Lease: true})
			s.receipts["d"] = 1000
		}},
		{"a strange reply", "documentation", func(s *story) { s.read(0).Outcome = Unexpected }},
		{"a full disk", "disk space", func(s *story) { s.write("d", 1000, NoSpace, 0) }},
		{"an idle chain", "served reads and writes", func(s *story) { s.Chains = 2 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newStory()
			test.tell(s)
			s.audit()
			got := broken(s.Record)
			if test.breaks == "" && len(got) > 0 || test.breaks != "" && (len(got) != 1 || !strings.Contains(got[0], test.breaks)) {
				t.Fatalf("broken: %q; want %q", got, test.breaks)
			}
		})
	}
}

func TestNoAuditOrNoTrafficFails(t *testing.T) {
	for _, record := range []Record{newStory().Record, {}} {
		if Check(record).Hold() {
			t.Errorf("a record of %d ops and no audit passed", len(record.Ops))
		}
	}
}

func TestManyOverlappingReadsAreCheap(t *testing.T) {
	s := newStory()
	start := s.now
	for i := range int64(200) {
		s.write(fmt.Sprint(i), 1000, OK, 1111+1000*i)
		s.receipts[fmt.Sprint(i)] = 1000
		for range 50 {
			s.read(1111 + 1000*i).Call = start
		}
	}
	s.audit()
	if got := broken(s.Record); got != nil {
		t.Fatal(got)
	}
}

func TestMergeAllowsForClocksAndNoMore(t *testing.T) {
	for _, test := range []struct {
		clockError time.Duration
		holds      bool
	}{{time.Millisecond, false}, {20 * time.Millisecond, true}} {
		s := newStory()
		s.write("d", 1000, OK, 1111)
		s.receipts["d"] = 1000
		s.read(1111)
		stale := *s.read(111) // It starts 11 ms after the write has returned.
		s.Ops = slices.Delete(s.Ops, len(s.Ops)-2, len(s.Ops))
		s.audit()
		merged, err := Merge(s.Record, Record{Header{Run: "test", Chains: 1, ClockError: test.clockError}, []Op{stale}})
		if err != nil || Check(merged).Hold() != test.holds {
			t.Errorf("with clocks within %v: %v, broken: %q", test.clockError, err, broken(merged))
		}
	}
}

func TestWideClocksDoNotExcuseAReadWithoutALease(t *testing.T) {
	for _, lease := range []bool{true, false} {
		s := newStory()
		s.read(111).watch(&Sight{Process: "p", View: 5, Role: "tail", Lease: lease})
		s.ClockError = time.Second
		s.now = s.now.Add(2 * s.ClockError)
		s.audit()
		merged, err := Merge(s.Record)
		if err != nil || Check(merged).Hold() != lease {
			t.Errorf("with lease=%v: %v, broken: %q", lease, err, broken(merged))
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	s := newStory()
	s.audit()
	path := filepath.Join(t.TempDir(), "record")
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded.Ops, s.Ops) {
		t.Fatalf("loaded %v, %v", loaded.Ops, err)
	}
	text, _ := os.ReadFile(path)
	os.WriteFile(path, text[:strings.LastIndex(string(text), `{"kind"`)], 0o644)
	if _, err := Load(path); err == nil {
		t.Fatal("a record without its last op was loaded")
	}
}
