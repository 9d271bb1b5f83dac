package command

import (
	"slices"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A transfer is known by its home chain and a serial, and neither means anything in a cluster with other chains.
// So a restore into one leaves all outboxes and inboxes behind, and posts each pending transfer anew (B7).

// Reposting makes the outboxes, escrows and inboxes of a new cluster.
type Reposting struct {
	layout    view.Layout
	districts int
	chains    map[view.ChainID]*kv.Memory
}

// NewReposting takes the cluster's chains, and how many it was created with.
func NewReposting(layout view.Layout, districts int) *Reposting {
	r := &Reposting{layout, districts, map[view.ChainID]*kv.Memory{}}
	for _, share := range layout {
		r.chains[share.Chain] = kv.NewMemory()
	}
	return r
}

// Add posts a transfer, and returns its new name. If it has been delivered, the outcome goes into an inbox under that name.
func (r *Reposting) Add(p Parcel, outcome []byte) (view.ChainID, Serial, error) {
	t, err := newTransfer(p.args)
	if err != nil {
		return 0, 0, err
	}
	t.origin = r.layout.ChainOf(t.home.slot)
	home := r.chains[t.origin]
	t.number = max(p.number, LastSerial(home)+1)
	x := beginWrite(home, kv.Turn{})
	x.putParcel(t, t.number)
	x.changeEscrow(t, +1)
	home.Apply(x.finishWrite())
	if outcome != nil {
		away := kv.Turn{Chain: r.layout.ChainOf(t.away.slot), Chains: r.districts}
		var row kv.Batch
		row.Add(kv.Op{Kind: kv.Put, Key: t.route(&away).key(partOutcomes), Field: t.deliveryID(), Value: slices.Concat(outcome, t.args[1])})
		r.chains[away.Chain].Apply(row)
	}
	return t.origin, t.number, nil
}

// SkipTo has a chain's further transfers posted above a serial.
func (r *Reposting) SkipTo(id view.ChainID, last Serial) {
	var row kv.Batch
	row.Add(kv.Op{Kind: kv.Put, Key: outboxKey, Value: max(last, LastSerial(r.chains[id])).field()})
	r.chains[id].Apply(row)
}

// Rows returns the first effects for one of the new chains. They also remove its own horizon, so that it gets the backup's (W6).
func (r *Reposting) Rows(id view.ChainID) (rows kv.Batch) {
	rows.Add(kv.Op{Kind: kv.Delete, Key: horizonKey})
	return append(rows, r.chains[id].Dump()...)
}

// Pending returns the transfers in the excerpt's outbox.
func (e *Excerpt) Pending() (parcels []Parcel) {
	var numbers []Serial
	ScanOutbox(e.state, 0, func(number Serial, _ view.Slot) bool {
		numbers = append(numbers, number)
		return true
	})
	for _, number := range numbers {
		parcel, _ := ParcelIn(e.state, number)
		parcels = append(parcels, parcel)
	}
	return parcels
}

// Seek has the excerpt also keep what an away chain knows of a transfer that is below its floor.
func (e *Excerpt) Seek(away kv.Turn, origin view.ChainID, p Parcel) {
	if t, err := newTransfer(p.args); err == nil {
		t.origin, t.number = origin, p.number
		e.sought[string(t.copyKey())], e.sought[string(t.route(&away).key(partRuns))] = true, true
	}
}

// Recall is the function of that name, for the excerpt of an away chain.
func (e *Excerpt) Recall(away kv.Turn, origin view.ChainID, p Parcel) (outcome []byte, forgotten bool, _ error) {
	return Recall(e.state, away, origin, p.number, p.Label(), p.Pack())
}
