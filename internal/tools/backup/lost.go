package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/node/operator"
	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

func (c *cluster) isLost(id view.ChainID) bool { return c.chain(id).Lost }

// expectLost accepts a sealed chain too. The status shows none as such while it lags or a member joins, so the chain is asked.
func (c *cluster) expectLost(ctx context.Context, id view.ChainID) error {
	if c.isLost(id) || c.chain(id).Health == string(plan.Restoring) {
		return nil
	}
	at, err := c.restorationOf(ctx, id)
	if at.UnderWay() || c.isLost(id) { // The asking may have brought a newer status.
		return nil
	}
	notLost := fmt.Errorf("chain %d is not lost: `picket status` must say that its members' disks are all empty, or declared lost; "+
		"leave it out of --chain if an earlier run has opened it", id)
	if err != nil {
		return fmt.Errorf("%w; nor could it be asked whether it is sealed: %w", notLost, err)
	}
	return notLost
}

// expectClosed comes after the other chains have been read. If this one has opened meanwhile, its new transfers have passed for crossings.
func (l *loss) expectClosed(ctx context.Context) error {
	c := l.cluster
	if err := c.awaitNewStatus(ctx); err != nil || c.isLost(l.chain) {
		return err
	}
	answer, err := c.askHead(ctx, request{Action: actInspect, Chain: l.chain, Backup: l.seal()}, nil)
	switch at := answer.Restoration; {
	case err != nil && !isFinal(err):
		return err
	case at.UnderWay() && !c.DryRun:
		_, err := c.cutToDrop(l.source, at)
		return err
	case at.UnderWay():
		return nil
	case len(l.Erased) > 0:
		return fmt.Errorf("chain %d is not lost any more, and serves, so these may NOT be erased: %s; erase them now with TAGERASE", l.chain, strings.Join(l.Erased, " "))
	}
	return fmt.Errorf("chain %d is not lost any more: either its disks have come back, or another run has opened it and the earlier list of transfers stands", l.chain)
}

// loss is what the archive and the other chains know of a lost one.
type loss struct {
	source  *source
	cluster *cluster
	chain   view.ChainID
	roster  roster
	now     view.Layout          // the cluster's once the chain is open, which may not be that of the cut
	moves   []control.MoveStatus // that were under way in that layout
	excerpt *command.Excerpt     // of the lost chain, as it will be restored
	// gathered is set if the chain's own files lack some of its slots.
	gathered *gathering
	// strayed says that if other chains have served any of its slots since the cut, what they did there is lost too.
	strayed bool
	// acquired are the slots that came to it within its recent changes, with all that other chains had done there.
	acquired []view.Range
	// lastAtCut is its newest transfer before its recent changes.
	lastAtCut command.Serial

	mu sync.Mutex
	Mended
	listed map[transferName]bool
	// standing are the halves that the other chains have of those, by their index in Crossings.
	standing map[int]otherHalf
	// reported are the transfers that restores of this chain's tags have listed.
	reported map[transferName]bool
	// listedFor has the slots of the tags whose restores have listed a transfer within one chain.
	listedFor map[transferName][]view.Slot
	// undone are the halves that other chains' restores have listed.
	undone map[undoneHalf]bool
	// receipts are of the transfers that began there later, and the outcomes of those that it had from others.
	receipts kv.Batch
	spent    map[transferName]bool // those transfers
	// undoneNotes name the halves in other chains' logs that this restore undoes.
	undoneNotes kv.Batch
	// archived is how far the archive has each chain.
	archived []view.Position
	// since has each chain's outbox from the cut on.
	since []*command.Excerpt
	// idle marks the other chains that are lost too, and so have only that.
	idle []bool
	// readWhole marks the other chains of which every entry since the cut has been read.
	readWhole []bool
	// inner are the transfers in its outbox that are for the chain itself.
	inner []command.Serial
	// outcomes are those of the transfers in its outbox that have been delivered. An empty one is known to nobody.
	outcomes map[command.Serial][]byte
	// horizons are the other chains', as of the entry that each has been read to.
	horizons map[view.ChainID]time.Time
	// inherited is what is left of the transfers that other chains ran in its slots.
	inherited inheritance
	sales     sales
	erasures  command.LostErasures
	// catalog is set if it is newer than that in the files.
	catalog []byte
	// untraced says that slots have left the chain without a trace of each of its inner transfers.
	untraced bool
	// erasedElsewhere are the tags to erase that belong to other chains.
	erasedElsewhere [][]byte
	// hasErased is set once this run has seen to that, in a chain that was still sealed.
	hasErased bool
}

func newLoss(c *cluster, s *source, id view.ChainID, named roster) *loss {
	return &loss{Mended: Mended{Manifest: s.Manifest, Chain: id}, source: s, cluster: c, chain: id, roster: named, now: named.layout, moves: named.moves,
		outcomes: map[command.Serial][]byte{}, listed: map[transferName]bool{}, spent: map[transferName]bool{}, reported: map[transferName]bool{},
		horizons: map[view.ChainID]time.Time{}, listedFor: map[transferName][]view.Slot{}, undone: map[undoneHalf]bool{}, sales: newSales()}
}

type transferName struct {
	home   view.ChainID
	number command.Serial
}

func (n transferName) compare(other transferName) int {
	return cmp.Or(cmp.Compare(n.number, other.number), cmp.Compare(n.home, other.home))
}

func (l *loss) investigate(ctx context.Context, erase []string) (err error) {
	s, c := l.source, l.cluster
	if l.AsOf, err = s.addRecent(ctx, l.chain); err != nil {
		if unread := s.scan(ctx, l.chain, func(kv.Batch, int64) error { return errFound }); !errors.Is(unread, errFound) {
			return cmp.Or(unread, err) // The fault is in the key or the storage.
		}
		return fmt.Errorf("%w; if that lasts, you can go on without that file by moving it and the later ones out of its folder", err)
	}
	if err := l.expectNoLaterOwner(ctx); err != nil {
		return err
	}
	scattered, err := l.lacksSlots()
	if err != nil {
		return err
	} else if scattered {
		l.AsOf = s.Began // That is as far as all its slots go.
		s.recent.Entries = withoutLastCopy(s.recent.Entries)
	}
	l.Doubt = s.doubt(ctx, true)
	if l.excerpt, err = s.withoutRecent().excerpt(ctx, c.Options, l.chain, nil); err != nil {
		return err
	}
	l.lastAtCut = command.LastSerial(l.excerpt.State())
	for _, effects := range s.recentOf(l.chain) {
		l.excerpt.Apply(effects)
		if acquires(effects) {
			l.acquired = append(l.acquired, l.excerpt.Tenure.Move.Slots)
		}
	}
	if !scattered {
		l.endArchivedMerge()
	}
	for _, key := range erase {
		if tag := view.TagOf([]byte(key)); l.slots().Has(command.SlotOfTag(tag)) {
			l.Erased = append(l.Erased, key)
		} else {
			l.erasedElsewhere = append(l.erasedElsewhere, tag)
		}
	}
	l.strayed = c.settings.FirstChains != 0 && (scattered || len(l.acquired) == 0)
	if scattered {
		if l.gathered, err = l.gather(ctx); err != nil {
			return err
		}
	}
	if s.CutAt.IsZero() {
		if err := l.miss(errors.New("the backup is not of one instant")); err != nil {
			return err
		}
	}
	if scattered {
		if err := l.surveyOwn(ctx); err != nil {
			return err
		}
	}
	if err := l.survey(ctx); err != nil {
		return err
	}
	if err := l.miss(l.listInherited(ctx)); err != nil {
		return err
	}
	if err := l.expectNoHalfEscaped(); err != nil {
		return err
	}
	if scattered {
		if err := l.settleAdopted(ctx); err != nil {
			return err
		}
	}
	ended, err := l.endedEarlier(ctx)
	if err != nil {
		return err
	}
	for _, parcel := range slices.SortedFunc(slices.Values(l.excerpt.Pending()), payeesFirst) {
		number := parcel.Serial()
		if !l.slots().Has(parcel.Home()) {
			l.outcomes[number] = nil // It was settled before its home moved away. This ends it in rows that the chain will drop.
			continue
		}
		if err := l.miss(l.findOutcome(ctx, number)); err != nil {
			return err
		}
		l.sales.noteVerdict(parcel, l.outcomes[number])
		l.endIfErased(number)
		if _, found := slices.BinarySearch(ended, number); found {
			l.endAndList(number, parcel)
		}
	}
	if err := l.planElsewhere(ctx); err != nil {
		return err
	}
	l.endErasedPayees()
	if err := l.miss(l.listForErased(ctx)); err != nil {
		return err
	}
	slices.Sort(l.inner)
	l.findNewerFunctions(ctx)
	return l.rehearse(ctx)
}

// survey reads what the other chains have done since the cut: first in the archive, which outlasts their feeds, and then in those.
func (l *loss) survey(ctx context.Context) error {
	at, since := make([]view.Position, len(l.Chains)), make([]*command.Excerpt, len(l.Chains))
	for id, files := range l.Chains {
		at[id], since[id] = files.end(), command.NewExcerpt(nil)
	}
	err := l.source.eachSpan(ctx, func(s *span) error {
		if s.Chain == l.chain || int(s.Chain) >= len(at) || !s.continues(at[s.Chain]) {
			return nil
		}
		s.startAt(at[s.Chain])
		for _, effects := range s.Entries {
			l.noteDropped(effects)
			if err := l.note(ctx, s.Chain, effects, since[s.Chain]); err != nil {
				return err
			}
		}
		at[s.Chain] = s.To
		return nil
	})
	if err := l.miss(err); err != nil { // The feeds go on from wherever that has stopped.
		return err
	}
	l.readWhole = make([]bool, len(at))
	l.archived, l.since, l.idle = at, since, make([]bool, len(at))
	return l.cluster.stage(ctx, "listing transfers", chainsBelow(len(at)), l.surveyFeed)
}

func (l *loss) surveyFeed(ctx context.Context, other view.ChainID) error {
	if other == l.chain {
		return nil
	}
	err := l.readFeed(ctx, other, func(effects kv.Batch) error { return l.note(ctx, other, effects, l.since[other]) })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.markEarlierRestores()
	return l.miss(err)
}

// readFeed passes use all that another chain has done and the archive lacks, or else says why it cannot.
func (l *loss) readFeed(ctx context.Context, other view.ChainID, use func(effects kv.Batch) error) error {
	if why := l.Chains[other].Missing; why != "" {
		if l.cluster.Partial && !l.cluster.isLost(other) {
			l.readRest(ctx, other, use)
		}
		return fmt.Errorf("this backup is PARTIAL, and lacks chain %d: %s", other, why)
	}
	if !l.cluster.mayHaveServed(other, l.Manifest) && !l.tenureOf(other).any {
		return l.expectEndArchived(ctx, other)
	}
	if ended, err := l.hasEndedByTheCut(ctx, other); ended || err != nil {
		return err
	}
	if l.roster.has(other) || l.cluster.isLostOrSealed(ctx, other) {
		return l.noteLostToo(other)
	}
	_, err := l.cluster.replay(ctx, other, l.archived[other], use)
	l.readWhole[other] = err == nil
	if errors.Is(err, errOtherPast) || errors.Is(err, errFellOff) && l.archived[other].Seq == 0 && l.beganWithRestore(ctx, other) {
		return l.readRestored(ctx, other, use)
	} else if errors.Is(err, errFellOff) && l.cluster.Partial {
		l.readRest(ctx, other, use)
	}
	if errors.Is(err, errGaveUp) && l.cluster.isLostOrSealed(ctx, other) { // It may have been starting.
		return l.noteLostToo(other)
	}
	return err
}

// noteLostToo is for a chain of which only the archive can tell. That is all there is to know if this command restores it too.
func (l *loss) noteLostToo(other view.ChainID) error {
	l.idle[other] = true
	switch {
	case l.roster.has(other):
		return nil
	case l.roster.mayLeaveOut(other):
		return fmt.Errorf("chain %d is lost too, and its disks may have halves of transfers that the archive lacks", other)
	}
	return l.roster.expectAll([]view.ChainID{other})
}

// isLeftOut reports whether another chain is lost, and is not restored by this command.
func (l *loss) isLeftOut(other view.ChainID) bool { return l.idle[other] && !l.roster.has(other) }

// beganWithRestore reports whether a chain's feed has a restore from this archive. A restored log has no first
// entry, so to a reader who has none of that chain's entries yet it looks like a feed that has run out.
func (l *loss) beganWithRestore(ctx context.Context, other view.ChainID) (restored bool) {
	l.cluster.replayAll(ctx, other, func(effects kv.Batch) error {
		at, isStep := kv.RestorationIn(effects)
		restored = isStep && l.isFromThisArchive(other, at)
		if restored {
			return errFound
		}
		return ctx.Err()
	})
	return restored
}

// readRest takes what a feed still has. The list is incomplete whatever this finds.
func (l *loss) readRest(ctx context.Context, other view.ChainID, use func(effects kv.Batch) error) {
	l.cluster.replayAll(ctx, other, func(effects kv.Batch) error {
		use(effects) // It fails for a transfer that began before the feed does.
		return ctx.Err()
	})
}

// isLostOrSealed reports whether a chain is lost, or has served nobody since it was.
func (c *cluster) isLostOrSealed(ctx context.Context, id view.ChainID) bool {
	chain := c.chain(id)
	if chain.Lost || chain.Writable || len(chain.Members) == 0 {
		return chain.Lost
	}
	answer, _ := c.ask(ctx, chain.Members[0], request{Action: actInspect, Chain: id, Backup: noBackup})
	at := answer.Restoration
	return at.UnderWay() && operator.IsLossOf(anyLoss.FindString(at.Backup), at.Backup)
}

func (l *loss) isFromThisArchive(other view.ChainID, at kv.Restoration) bool {
	files, _, _ := strings.Cut(at.Backup, ownSlots)
	same := func(name string) bool {
		return files == name || at.Backup == strings.Replace(name, chunking, "", 1)
	}
	return same(l.source.ID()) || same(l.source.nameAfterLoss(l.archived[other]))
}

// readRestored is for a chain that was lost and restored before this one. It began again with what the archive has, and has served since.
func (l *loss) readRestored(ctx context.Context, other view.ChainID, use func(effects kv.Batch) error) error {
	l.mu.Lock()
	l.inherited.restored = append(l.inherited.restored, other)
	l.mu.Unlock()
	began := false
	var earlier []listedTransfer // by attempts from other files
	useSince := func(effects kv.Batch) error {
		if at, isStep := kv.RestorationIn(effects); isStep {
			if began = began || l.isFromThisArchive(other, at) && (!at.Done || at.Chunks == 1); began {
				l.noteListed(effects)
			} else {
				earlier = append(earlier, l.noteStep(effects)...)
			}
		} else if began {
			return use(effects)
		}
		return nil
	}
	err := l.cluster.replayAll(ctx, other, useSince)
	if l.noteLines(earlier, began); err == nil && !began {
		return fmt.Errorf("%w, and its feed does not reach back to a restore from this archive", errOtherPast)
	}
	return err
}

// note takes another chain's next entry, which it may have had before.
func (l *loss) note(ctx context.Context, other view.ChainID, effects kv.Batch, since *command.Excerpt) error {
	l.noteReports(effects)
	l.noteMove(other, effects)
	if slot, _, found := command.RestoredSlotIn(effects); found {
		l.noteRestored(slot)
	}
	return l.noteTransfer(ctx, other, effects, since)
}

// noteTransfer lists the transfer that an entry delivers or settles, if the restore undoes just one of its halves.
func (l *loss) noteTransfer(ctx context.Context, other view.ChainID, effects kv.Batch, since *command.Excerpt) error {
	defer since.Apply(effects)
	if l.strayed {
		l.noteUndone(other, effects, since)
	}
	if d, found := command.DeliveryIn(effects); found && (d.Origin == l.chain || l.strayed) {
		var slot *view.Slot
		if len(d.Keys) > 0 {
			slot = new(view.SlotOf([]byte(d.Keys[0])))
		}
		l.noteDelivery(other, d, slot)
	}
	s, found := command.SettlementIn(effects)
	if !found || l.keepsHalf(transferName{other, s.Number}, l.slots()) {
		return nil
	}
	parcel, found := command.ParcelIn(since.State(), s.Number)
	if !found { // It began before the cut, and nearly always just before.
		err := l.searchBack(ctx, other, func(before *command.Excerpt) bool {
			parcel, found = command.ParcelIn(before.State(), s.Number)
			return found
		})
		if !found && s.Refunded { // It has no place in the list.
			return nil
		} else if !found {
			return errors.Join(errors.New("the backup lacks a transfer that was pending at its cut"), err)
		}
	}
	name, away := transferName{other, s.Number}, parcel.Away()
	if l.slots().Has(away) && !l.undoes(other, parcel.Home()) && !l.keepsHalf(name, view.Range{First: away, Last: away}) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !l.spent[name] {
			l.spent[name] = true
			s.Remember(&l.receipts, l.routeTo(away, other), parcel)
		}
		if !s.Refunded {
			t := listedTransfer{Home: other, Away: l.chain, Slot: &away, HomeSlot: new(parcel.Home()), Number: s.Number, Receipt: parcel.DoneReceipt(), Sale: parcel.Sale()}
			l.expectStanding(otherHalf{name: name, slot: command.SlotOfTag(parcel.HomeTag())})
			l.listHalf(t, Crossing{ID: parcel.ID(), Undone: "away", Steps: parcel.Steps()})
		}
	}
	return nil
}

// routeTo returns that of a transfer to one of the lost chain's slots.
func (l *loss) routeTo(away view.Slot, home view.ChainID) command.Route {
	return command.Route{Origin: home, District: command.DistrictOf(away, l.Settings.ChainsAtInit()), Holder: l.chain}
}

// keepsHalf reports whether the restored chain has had a transfer, if that was for any of the slots.
func (l *loss) keepsHalf(name transferName, away view.Range) bool {
	for _, p := range l.parts() {
		common := p.Slots.Intersect(away)
		if common == view.NoSlots {
			continue
		}
		route := l.routeTo(common.First, name.home)
		for route.Holder = p.Chain; route.District <= l.routeTo(common.Last, name.home).District; route.District++ {
			if !p.excerpt.HasDelivered(route, name.number) {
				return false
			}
		}
	}
	return true
}

// loses reports whether the restore undoes what another chain has done in a slot since the cut.
func (l *loss) loses(slot view.Slot) bool {
	brought := func(slots view.Range) bool { return slots.Has(slot) }
	return l.isFromCut(slot) || l.strayed && l.slots().Has(slot) && !slices.ContainsFunc(l.acquired, brought)
}

// undoes is loses for any chain's entries since the cut, which for the lost chain are its recent changes.
func (l *loss) undoes(by view.ChainID, slot view.Slot) bool {
	if by == l.chain {
		return l.isFromCut(slot)
	}
	return l.loses(slot)
}

// lacksTake reports whether the restore undoes the first stage of a transfer that was not pending at the cut, and whose home is among its slots.
func (l *loss) lacksTake(name transferName, home view.Slot) bool {
	switch {
	case name.home != l.chain:
		return l.loses(home)
	case l.isFromCut(home):
		return name.number > l.lastAtCut
	}
	return name.number > command.LastSerial(l.excerpt.State())
}

// slots are those that the lost chain has now.
func (l *loss) slots() view.Range {
	slots, _ := slotsIn(l.now, l.chain)
	return slots
}

// lacksSlots reports whether the chain's own files end before it had all the rows that it is to serve.
func (l *loss) lacksSlots() (bool, error) {
	lacks := l.archivedSlots().Intersect(l.slots()) != l.slots()
	for _, move := range l.cluster.status.Load().Moves {
		switch {
		case !move.Ordered: // It has touched neither chain, and waits until both are whole.
		case lacks && move.From == l.chain && l.cluster.isLost(move.To):
			// Only a chain's word ends a move (S7), so the source comes back with all its slots and then cancels it.
			return true, l.miss(fmt.Errorf("chain %d is lost too, and may have served slots %d-%d", move.To, move.Slots[0], move.Slots[1]))
		case lacks && (move.To == l.chain || move.From == l.chain):
			return false, fmt.Errorf("slots %d-%d were moving from chain %d to chain %d; restore the other chain if that is lost too, "+
				"and run this again once `picket status` shows no such move", move.Slots[0], move.Slots[1], move.From, move.To)
		case move.To == l.chain:
			return false, l.miss(fmt.Errorf("it was being given slots %d-%d, and may have served them", move.Slots[0], move.Slots[1]))
		}
	}
	return lacks, nil
}

func (l *loss) list(name transferName, c Crossing) {
	if !l.listed[name] {
		l.listed[name], l.Crossings = true, append(l.Crossings, c)
	}
}

// noteDelivery is given the slot of the away half, if that is known.
func (l *loss) noteDelivery(away view.ChainID, d command.Delivered, slot *view.Slot) {
	l.mu.Lock()
	defer l.mu.Unlock()
	name := transferName{d.Origin, d.Number}
	if adopted := l.adoptionOf(name); adopted != nil {
		adopted.outcome = d.Outcome()
		return
	} else if d.Origin == l.chain && command.IsUnsettled(l.excerpt.State(), d.Number) {
		l.outcomes[d.Number] = d.Outcome()
		return
	} else if d.Origin == l.chain && d.Number <= l.lastKept() || slot != nil && l.undoes(away, *slot) { // Both halves stand, or none.
		return
	}
	home, ours := d.HomeAmong(l.slots())
	if !ours || !l.lacksTake(name, home) {
		return
	}
	t := listedTransfer{Home: d.Origin, Away: away, Slot: slot, HomeSlot: &home, Number: d.Number, Sale: d.Sale}
	d.SpendID(&t.Receipt, view.Range{First: home, Last: home})
	if !l.spent[name] {
		l.spent[name], l.receipts = true, append(l.receipts, t.Receipt...)
	}
	if !d.Refused {
		if slot != nil {
			l.expectStanding(otherHalf{name: name, slot: *slot})
		}
		l.listHalf(t, Crossing{ID: d.ID, Undone: "home", Steps: d.Sale.Steps(), Keys: d.Keys})
	}
}

// lastKept is the serial up to which all the lost chain's own takes stand, whatever their homes. Finding a home takes long.
func (l *loss) lastKept() command.Serial {
	if l.gathered != nil {
		return l.lastAtCut
	}
	return command.LastSerial(l.excerpt.State())
}

// findOutcome is for a transfer in the restored outbox. If the lost chain went on to settle it,
// the other chain may have forgotten the outcome by now (T6), and no repeat of the delivery would end it.
func (l *loss) findOutcome(ctx context.Context, number command.Serial) error {
	parcel, _ := command.ParcelIn(l.excerpt.State(), number)
	if l.slots().Has(parcel.Away()) {
		delete(l.outcomes, number)
		l.inner = append(l.inner, number)
		if !l.keepsHalf(transferName{l.chain, number}, view.Range{First: parcel.Away(), Last: parcel.Away()}) {
			l.bindToVerdict(number, parcel)
		}
		return nil // Both of its halves go back to one instant, so it goes on from there.
	} else if l.outcomes[number] != nil {
		return nil
	}
	answer, err := l.recall(ctx, transferName{l.chain, number}, parcel)
	if err != nil {
		if !l.isErased(parcel) {
			l.list(transferName{l.chain, number}, Crossing{ID: parcel.ID(), Undone: "unasked", Steps: parcel.Steps()})
		}
		return err
	}
	if answer.Outcome == nil && !answer.Forgotten {
		l.bindToVerdict(number, parcel)
		return nil // Without a verdict it was never delivered, and will be now.
	}
	if verdict := l.sales.verdicts[parcel.Family()]; answer.Outcome == nil && command.IsDone(verdict) {
		answer.Outcome = verdict
	}
	if l.outcomes[number] = answer.Outcome; answer.Outcome == nil {
		l.endAndList(number, parcel)
	}
	return nil
}

// recall asks the chain that has a transfer's other half how it ended, and then searches the files of the chain that had it at the cut.
func (l *loss) recall(ctx context.Context, name transferName, parcel command.Parcel) (answer reply, unasked error) {
	away := l.now.ChainOf(parcel.Away())
	awayLost := l.idle[away] || l.cluster.isLost(away)
	if !awayLost {
		answer, unasked = l.cluster.askHead(ctx, request{Action: actRecall, Chain: away, Origin: name.home, Transfer: name.number, Label: parcel.Label()}, parcel.Pack())
	}
	if answer.Outcome != nil || !awayLost && unasked == nil && !answer.Forgotten {
		return answer, nil
	}
	outcome, err := l.outcomeAtCut(ctx, name, parcel.Away())
	if answer.Outcome = outcome; outcome != nil {
		return answer, nil
	}
	return answer, errors.Join(unasked, err)
}

// outcomeAtCut returns nil unless a transfer was delivered before the cut.
func (l *loss) outcomeAtCut(ctx context.Context, name transferName, away view.Slot) (outcome []byte, err error) {
	err = l.searchBack(ctx, l.layout().ChainOf(away), func(before *command.Excerpt) bool {
		outcome = before.Outcome(name.home, name.number)
		return outcome != nil
	})
	return outcome, err
}

var errFound = errors.New("found")

// searchBack goes through a chain's files, newest first, until found says that it has what it seeks.
func (l *loss) searchBack(ctx context.Context, id view.ChainID, found func(*command.Excerpt) bool) error {
	for _, file := range slices.Backward(l.Chains[id].files()) {
		before := command.NewExcerpt(nil)
		err := l.source.scanFile(ctx, id, file, func(effects kv.Batch) error {
			if before.Apply(effects); found(before) {
				return errFound
			}
			return nil
		})
		if errors.Is(err, errFound) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// complete does what no client may come before, once the chain has all its rows. It does no harm to do any of it twice.
func (l *loss) complete(ctx context.Context, f *filler) error {
	chunks, err := inChunks(slices.Concat(command.BlindSpotRows(l.BlindSpots), l.receipts, l.notesForLeftOut()))
	if err != nil {
		return err
	}
	f.r.Spends = true
	for _, receipts := range chunks {
		if err := f.add(ctx, receipts, false); err != nil {
			return err
		}
	}
	if err := l.keepNewerFunctions(ctx, f); err != nil {
		return err
	}
	if err := l.keepErasures(ctx, f); err != nil {
		return err
	}
	if err := l.rerunAwayHalves(ctx, f); err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(l.outcomes)) {
		if _, err := f.step(ctx, request{Action: actSettle, Transfer: number}, l.outcomes[number]); err != nil {
			return err
		}
	}
	if len(l.Erased) > 0 { // A transfer from an erased player would hold up the erasure, and one to them would undo it.
		for _, number := range l.inner { // Each is settled before the next, which may need its verdict (T9).
			answer, err := f.step(ctx, request{Action: actDeliver, Transfer: number}, nil)
			if err == nil && answer.Outcome != nil {
				_, err = f.step(ctx, request{Action: actSettle, Transfer: number}, answer.Outcome)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, key := range l.Erased {
		for more := true; more; {
			answer, err := f.step(ctx, request{Action: actErase, Tag: view.TagOf([]byte(key))}, nil)
			if more = answer.More; err != nil {
				return fmt.Errorf("erasing %s: %w", key, err)
			} else if answer.Restoration.Done { // An open chain takes no step.
				return nil
			}
		}
	}
	l.hasErased = true
	return nil
}

// endedEarlier returns, in order, the transfers that earlier runs from the same files have ended with no outcome.
func (l *loss) endedEarlier(ctx context.Context) ([]command.Serial, error) {
	if l.cluster.isLost(l.chain) {
		return nil, nil
	}
	answer, err := l.cluster.askHead(ctx, request{Action: actInspect, Chain: l.chain, Backup: l.seal()}, nil)
	if isFinal(err) { // It is sealed for other files, and will start over.
		return nil, nil
	}
	return answer.Ended, err
}
