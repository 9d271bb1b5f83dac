package workload

import "fmt"

// floor is what had been acknowledged when an operation was first sent.
type floor struct {
	credits, debits int64
	count           int32 // of the tally that the operation reads
}

// begin notes the operation's floor, and counts a write as sent.
func (p *Player) begin(op *Op) {
	switch op.Kind {
	case ReadWallet, Credit:
		op.floor = floor{credits: p.credits.acked.Load(), debits: p.debits.acked.Load()}
	case Purchase:
		op.floor = floor{p.credits.acked.Load(), p.debits.acked.Load(), p.items[op.Item].acked.Load()}
	case ReadEntitlement:
		op.floor.count = p.entitlements[op.Entitlement].acked.Load()
	case ReadItem:
		op.floor.count = p.items[op.Item].acked.Load()
	case ReadInventory:
		op.floor.count = p.units.acked.Load()
	case ReadSave:
		op.floor.count = p.saves[op.Save].acked.Load()
	case ReadEntitlements:
		for i := range p.entitlements {
			op.floor.count += min(p.entitlements[i].acked.Load(), 1)
		}
	}
	p.book(op, 1, 0)
}

// book adds a write's effects to the sent and the acknowledged side of the record, so many times each.
func (p *Player) book(op *Op, sent, acked int32) {
	count := func(t *tally, n int) {
		t.sent.Add(sent * int32(n))
		t.acked.Add(acked * int32(n))
	}
	pay := func(m *money) {
		m.sent.Add(int64(sent) * op.Amount)
		m.acked.Add(int64(acked) * op.Amount)
	}
	switch op.Kind {
	case Purchase:
		pay(&p.debits)
		count(&p.items[op.Item], 1)
		count(&p.units, 1)
		count(&p.entitlements[op.Entitlement], 1)
	case Credit:
		pay(&p.credits)
	case WriteSave:
		p.saves[op.Save].acked.Add(acked) // claimSave counted it as sent
	case Enrol:
		pay(&p.credits)
		for i := range op.Count {
			count(&p.entitlements[i], 1)
		}
	case Stock:
		for i := range op.Count {
			count(&p.items[op.Item+i], 1)
		}
		count(&p.units, op.Count)
	}
}

// judge books a reply, and says what is wrong with it, if anything.
func (op *Op) judge(reply *Reply) (complaint string) {
	if !op.Kind.IsWrite() {
		return op.judgeRead(reply)
	}
	got := outcome{reply.Declined, reply.Entitled, reply.Balance, reply.Count}
	if op.answered {
		if got != op.outcome {
			return fmt.Sprintf("request %s got %+v at first and %+v when repeated", op.ID, op.outcome, got)
		}
		return ""
	}
	op.answered, op.outcome = true, got
	complaint = op.judgeWrite(reply)
	if reply.Declined {
		op.Player.book(op, -1, 0)
	} else {
		op.Player.book(op, 0, 1)
	}
	return complaint
}

func (op *Op) judgeWrite(reply *Reply) string {
	least, most := op.walletBounds() // this write counts as sent, and not as acknowledged
	switch {
	case reply.Declined && op.Kind == Enrol:
		return "the player exists already; use a new seed"
	case reply.Declined && (op.Kind != Purchase || least >= 0):
		return fmt.Sprintf("declined, though the wallet held at least %d more than it needed", least)
	case reply.Declined:
		return ""
	case op.Kind == Credit:
		return between("the wallet", reply.Balance, max(least, 0)+op.Amount, most)
	case op.Kind == Purchase:
		if complaint := between("the wallet", reply.Balance, max(least, 0), most-op.Amount); complaint != "" {
			return complaint
		}
		return between("the item's count", reply.Count, int64(op.floor.count)+1, int64(op.Player.items[op.Item].sent.Load()))
	}
	return ""
}

func (op *Op) judgeRead(reply *Reply) string {
	p, least := op.Player, int64(op.floor.count)
	switch op.Kind {
	case ReadWallet:
		least, most := op.walletBounds()
		return between("the wallet", reply.Balance, max(least, 0), most)
	case ReadEntitlement:
		if reply.Entitled && p.entitlements[op.Entitlement].sent.Load() == 0 {
			return fmt.Sprintf("entitlement %d was never granted", op.Entitlement)
		}
		if !reply.Entitled && least > 0 {
			return fmt.Sprintf("entitlement %d is missing", op.Entitlement)
		}
		return ""
	case ReadItem:
		return between("the item's count", reply.Count, least, int64(p.items[op.Item].sent.Load()))
	case ReadInventory:
		return judgeHoldings(reply.Holdings, p.items, least)
	case ReadEntitlements:
		return judgeHoldings(reply.Holdings, p.entitlements, least)
	}
	version, intact := op.workload.saves.verify(p, op.Save, reply.Save)
	if !intact {
		return fmt.Sprintf("save %d has %d bytes that were never written to it", op.Save, len(reply.Save))
	}
	return between("the save's version", int64(version), least, int64(p.saves[op.Save].sent.Load()))
}

func (op *Op) walletBounds() (least, most int64) {
	return op.floor.credits - op.Player.debits.sent.Load(), op.Player.credits.sent.Load() - op.floor.debits
}

// judgeHoldings bounds each count from above and their sum from below, which
// needs no copy of the catalogue from the time of sending.
func judgeHoldings(holdings []Holding, catalogue []tally, leastSum int64) string {
	var sum int64
	for _, h := range holdings {
		if h.Number < 0 || h.Number >= len(catalogue) {
			return fmt.Sprintf("number %d is not in the player's catalogue", h.Number)
		}
		if most := int64(catalogue[h.Number].sent.Load()); h.Count < 1 || h.Count > most {
			return between(fmt.Sprintf("the count of number %d", h.Number), h.Count, 1, most)
		}
		sum += h.Count
	}
	if sum < leastSum {
		return fmt.Sprintf("it holds %d in all, but %d were acknowledged", sum, leastSum)
	}
	return ""
}

func between(what string, got, least, most int64) string {
	switch {
	case least <= got && got <= most:
		return ""
	case least == most:
		return fmt.Sprintf("%s is %d and must be %d", what, got, least)
	}
	return fmt.Sprintf("%s is %d and must be from %d to %d", what, got, least, most)
}
