package wire

import (
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// What follows a player's tag in each key, and what starts each field and member.
const (
	wallet          = ":wallet"
	inventory       = ":inventory"
	entitlements    = ":entitlements"
	save            = ":save:"
	itemName        = "item-"
	entitlementName = "grant-"
)

// encoder is commands in RESP. Its methods chain, so that a command reads as it is typed.
type encoder []byte

func (e *encoder) op(op *workload.Op, asFunction bool) {
	p := op.Player
	switch op.Kind {
	case workload.ReadWallet:
		e.array(2).word("GET").key(p, wallet)
	case workload.ReadEntitlement:
		e.array(3).word("SISMEMBER").key(p, entitlements).numbered(entitlementName, int64(op.Entitlement))
	case workload.ReadItem:
		e.array(3).word("HGET").key(p, inventory).numbered(itemName, int64(op.Item))
	case workload.ReadInventory:
		e.array(2).word("HGETALL").key(p, inventory)
	case workload.ReadSave:
		e.array(2).word("GET").saveKey(op)
	case workload.ReadEntitlements:
		e.array(2).word("SMEMBERS").key(p, entitlements)
	case workload.Purchase:
		e.txn(op, asFunction, 6+4+5+4)
		e.number(5).word("REQUIRE").word("GE").number(op.Amount).word("GET").key(p, wallet)
		e.number(3).word("DECRBY").key(p, wallet).number(op.Amount)
		e.number(4).word("HINCRBY").key(p, inventory).numbered(itemName, int64(op.Item)).number(1)
		e.number(3).word("SADD").key(p, entitlements).numbered(entitlementName, int64(op.Entitlement))
	case workload.Credit:
		e.txn(op, asFunction, 4)
		e.number(3).word("INCRBY").key(p, wallet).number(op.Amount)
	case workload.WriteSave:
		header, body := op.SaveData()
		e.txn(op, asFunction, 4)
		e.number(3).word("SET").saveKey(op).length('$', len(header)+len(body))
		*e = append(append(append(*e, header[:]...), body...), "\r\n"...)
	case workload.Enrol:
		e.txn(op, asFunction, 6+4+3+op.Count)
		e.number(5).word("REQUIRE").word("EQ").number(0).word("EXISTS").key(p, wallet)
		e.number(3).word("SET").key(p, wallet).number(op.Amount)
		e.number(int64(2+op.Count)).word("SADD").key(p, entitlements)
		for i := range op.Count {
			e.numbered(entitlementName, int64(i))
		}
	case workload.Stock:
		e.txn(op, asFunction, 3+2*op.Count)
		e.number(int64(2+2*op.Count)).word("HSET").key(p, inventory)
		for i := range op.Count {
			e.numbered(itemName, int64(op.Item+i)).number(1)
		}
	}
}

// txn starts a TXN whose steps have so many words, their counts included.
func (e *encoder) txn(op *workload.Op, asFunction bool, words int) {
	if asFunction {
		e.array(5 + words).word("FCALL").word("txn").number(1)
	} else {
		e.array(3 + words).word("TXN")
	}
	e.word(op.Player.Tag).word(op.ID)
}

func (e *encoder) wait(replicas int, timeout time.Duration) {
	e.array(3).word("WAIT").number(int64(replicas)).number(timeout.Milliseconds())
}

func (e *encoder) command(words ...string) {
	e.array(len(words))
	for _, word := range words {
		e.word(word)
	}
}

func (e *encoder) array(n int) *encoder { return e.length('*', n) }

func (e *encoder) length(kind byte, n int) *encoder {
	*e = append(strconv.AppendInt(append(*e, kind), int64(n), 10), "\r\n"...)
	return e
}

// joined is one word made of three parts.
func (e *encoder) joined(a, b string, digits []byte) *encoder {
	e.length('$', len(a)+len(b)+len(digits))
	*e = append(append(append(append(*e, a...), b...), digits...), "\r\n"...)
	return e
}

func (e *encoder) word(s string) *encoder { return e.joined(s, "", nil) }

func (e *encoder) number(n int64) *encoder { return e.numbered("", n) }

func (e *encoder) numbered(name string, n int64) *encoder {
	var digits [20]byte
	return e.joined(name, "", strconv.AppendInt(digits[:0], n, 10))
}

func (e *encoder) key(p *workload.Player, suffix string) *encoder {
	return e.joined(p.Tag, suffix, nil)
}

func (e *encoder) saveKey(op *workload.Op) *encoder {
	var digits [20]byte
	return e.joined(op.Player.Tag, save, strconv.AppendInt(digits[:0], int64(op.Save), 10))
}
