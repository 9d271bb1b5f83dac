package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// Three tenants use the same IDs under the same two tags of one slot. Each must be answered as if it had the chain to itself.
func TestATenantCannotTellThatOthersShareItsIDs(t *testing.T) {
	tags := []string{"{p:42}", "{p:14039}"}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shared, alone := kv.NewMemory(), []*kv.Memory{kv.NewMemory(), kv.NewMemory(), kv.NewMemory()}
		for range 60 {
			tenant, id := random.IntN(len(alone)), random.IntN(3)
			key := func() string { return fmt.Sprintf("t%d:%s", tenant, tags[random.IntN(2)]) }
			from, to := fmt.Sprintf("t%d:%s", tenant, tags[0]), fmt.Sprintf("t%d:%s", tenant, tags[1])
			request := []string{
				fmt.Sprintf("TXN %s %d 2 INCR %s", key(), id, key()),
				fmt.Sprintf("TXN %s %d 5 REQUIRE GE 1 GET %s 2 INCR %s", key(), id, key(), key()),
				fmt.Sprintf("TRANSFER %s %d NOWAIT 4 GIVE %s %s 1", key(), id, from, to),
				fmt.Sprintf("OUTCOME %s %d", key(), id),
			}[random.IntN(4)]
			user, _ := acl.Limited("u", fmt.Sprintf("~t%d:* +@all", tenant))
			if got, want := runAs(t, user, shared, request), runAs(t, nil, alone[tenant], request); got != want {
				t.Fatalf("seed %d: %s got %s, and alone %s", seed, request, got, want)
			}
		}
	}
}

func runAs(t *testing.T, user *acl.User, state *kv.Memory, request string) string {
	var r Request
	if err := r.Parse(bytes.Fields([]byte(request))); err != nil {
		t.Fatal(err)
	}
	r.SetUser(user)
	effects, reply := r.Execute(state, kv.Turn{Format: format.Known.Newest}, RESP2, nil)
	state.Apply(effects)
	// A TXN on two tags may meet an earlier use under each. Neither lets it run, and it is told of whichever is stored first.
	return strings.Replace(string(reply), errReusedPending.Error(), errReusedApplied.Error(), 1)
}

// An erasure leaves alone a transfer's outcome, and that of a TXN which the tag has only routed. Another tenant's TXN under the same ID must not change that.
func TestAnErasureSparesOtherUsesOfAListedID(t *testing.T) {
	one, _ := acl.Limited("one", "~t1:* +@all")
	two, _ := acl.Limited("two", "~t2:* +@all")
	const purchase = "TXN t1:{p:42} order 2 INCR t1:{p:42}"
	for _, spared := range []string{
		"TRANSFER t2:{p:42} order 4 GIVE t2:{p:42} t2:{p:7} 1",
		"TXN t2:{p:42} order 2 INCR t2:{p:14039}",
	} {
		for _, purchaseFirst := range []bool{true, false} {
			state := kv.NewMemory()
			if purchaseFirst {
				runAs(t, one, state, purchase)
			}
			want := strings.Replace(runAs(t, two, state, spared), `: key "t2:{p:42}", found nil`, "", 1) // Only the evidence goes.
			runAs(t, one, state, purchase)
			runAs(t, nil, state, "TAGERASE {p:42}")
			if got := runAs(t, two, state, spared); got != want {
				t.Errorf("a repeat of %s got %q, and at first %q", spared, got, want)
			}
			if got := runAs(t, one, state, purchase); !strings.Contains(got, errErasedApplied.Error()) {
				t.Errorf("a repeat of the erased purchase got %q", got)
			}
		}
	}
}

// The home chain is lost, and its restore has only the away chain's entries to spend the IDs from.
func TestARestoredChainKeepsTenantsIDsApart(t *testing.T) {
	turn := kv.Turn{Format: format.Known.Newest}
	home, away, restored := kv.NewMemory(), kv.NewMemory(), kv.NewMemory()
	as := func(title string, state *kv.Memory, request string) string {
		user, _ := acl.Limited(title, "~"+title+":* +@all")
		return runAs(t, user, state, strings.ReplaceAll(request, "{", title+":{"))
	}
	const gift = "TRANSFER {a} order NOWAIT 4 GIVE {a} {b} 1"
	as("refused", away, "SADD {b} no-wallet")
	var rows kv.Batch
	for _, title := range []string{"refused", "done"} {
		as(title, home, "SET {a} 1")
		as(title, home, gift)
		parcel, _ := ParcelIn(home, LastSerial(home))
		var delivery Request
		if err := delivery.Parse(parcel.Delivery(1, 0)); err != nil {
			t.Fatal(err)
		}
		effects, _ := delivery.Execute(away, turn, RESP2, nil)
		delivered, _ := DeliveryIn(effects)
		delivered.SpendID(&rows, view.Range{Last: view.SlotCount - 1})
	}
	for range 2 { // A restore may be run again.
		effects, err := SpendAgain(restored, turn, rows)
		if err != nil {
			t.Fatal(err)
		}
		restored.Apply(effects)
		for _, c := range [][3]string{
			{"refused", gift, "-WRONGTYPE"}, {"done", gift, "+DONE"}, {"done", "OUTCOME {a} order", "+DONE"},
			{"third", "TXN {a} order 2 INCR {a}", "*1\r\n:1"},
		} {
			if got := as(c[0], restored, c[1]); !strings.HasPrefix(got, c[2]) {
				t.Errorf("%s of the title %q got %q, want %q", c[1], c[0], got, c[2])
			}
		}
	}
}

func TestAnotherTenantsNamesDoNotCountAgainstAnExport(t *testing.T) {
	d := newDB(t)
	for i := range 5000 {
		d.do("SET", fmt.Sprintf("t2:{p}%01000d", i), "1")
	}
	d.do("SET", "t1:{p}", "1")
	one, _ := acl.Limited("one", "~t1:* +@all")
	two, _ := acl.Limited("two", "~t2:* +@all")
	for user, want := range map[*acl.User]string{one: "*1\r\n", two: "-" + errTooManyKeys.Error()} {
		var r Request
		if err := r.Parse(toArgs("TAGEXPORT", "{p}")); err != nil {
			t.Fatal(err)
		}
		r.SetUser(user)
		if got := string(r.Read(d.state, nil, RESP2, nil)); !strings.HasPrefix(got, want) {
			t.Errorf("got %.100q, want %q", got, want)
		}
	}
}
