package command

import (
	"bytes"
	"math"
	"strconv"
)

// goods are what one step of a transfer moves. Each kind is a count that can be taken from
// one key and added to another, which is why the store can always work out the refund itself.
type goods struct {
	*goodsKind
	item   []byte // the field or member
	amount int64
	// value is a unique item's state. The client names it, so the parcel has all that either half or a refund needs,
	// and an outcome need carry nothing back. It also keeps a buyer from getting an item that has changed since they saw it.
	value  []byte
	prunes bool // a field that is left at 0 is removed
}

// goodsKind is a step that moves goods.
type goodsKind struct {
	name string // in lower case
	keys int    // 2, or 1 if the goods go nowhere
	*holding
}

// holding is a way in which a key has goods.
type holding struct {
	hasItem, hasCount, hasValue bool // which arguments follow the keys
	inHash                      bool
	find                        func(x *execution, key, item []byte) result
	add                         func(x *execution, g *goods, key []byte, n int64)
}

var goodsKinds = []goodsKind{
	{"give", 2, &asNumber},
	{"hgive", 2, &asCount},
	{"sgive", 2, &asMember},
	{"hmove", 2, &asField},
	{"spend", 1, &asNumber},
	{"hspend", 1, &asCount},
}

var asNumber = holding{
	hasCount: true,
	find:     func(x *execution, key, _ []byte) result { return getRow.run(x, callOn(key)) },
	add:      func(x *execution, _ *goods, key []byte, n int64) { x.addTo(key, n) },
}

var asCount = holding{
	hasItem: true, hasCount: true, inHash: true, find: findField,
	add: func(x *execution, g *goods, key []byte, n int64) {
		left := hincrby(x, callOn(key, g.item, strconv.AppendInt(nil, n, 10)))
		if g.prunes && n < 0 && left.number == 0 {
			hdel(x, callOn(key, g.item))
		}
	},
}

var asMember = holding{
	hasItem: true,
	find:    func(x *execution, key, item []byte) result { return sismemberRow.run(x, callOn(key, item)) },
	add: func(x *execution, g *goods, key []byte, n int64) {
		if n > 0 {
			sadd(x, callOn(key, g.item))
		} else {
			srem(x, callOn(key, g.item))
		}
	},
}

var asField = holding{
	hasItem: true, hasValue: true, inHash: true, find: findField,
	add: func(x *execution, g *goods, key []byte, n int64) {
		if n > 0 {
			hset(x, callOn(key, g.item, g.value))
		} else {
			hdel(x, callOn(key, g.item))
		}
	},
}

func findField(x *execution, key, item []byte) result { return hgetRow.run(x, callOn(key, item)) }

func goodsKindOf(name []byte) *goodsKind {
	for i := range goodsKinds {
		if Is(name, goodsKinds[i].name) {
			return &goodsKinds[i]
		}
	}
	return nil
}

// parse parses: from [to] [item] [amount | value] [PRUNE]
func (k *goodsKind) parse(args [][]byte) (*goods, error) {
	g := &goods{goodsKind: k, amount: 1, prunes: k.keys == 1}
	if k.name == "hgive" && len(args) == 5 && Is(args[4], "prune") {
		g.prunes, args = true, args[:4]
	}
	if len(args) != k.keys+int(boolean(k.hasItem).number+boolean(k.hasCount || k.hasValue).number) {
		return nil, WrongArity(k.name)
	}
	if k.hasItem {
		if g.item = args[k.keys]; len(g.item) > MaxKey {
			return nil, errFieldTooLong
		}
	}
	if last := args[len(args)-1]; k.hasValue {
		g.value = last
	} else if k.hasCount {
		if g.amount, _ = parseInt(last); g.amount < 1 {
			return nil, errGiveAmount
		}
	}
	return g, nil
}

// held returns how much of the goods a key has.
func (g *goods) held(x *execution, key []byte) int64 {
	switch found := g.find(x, key, g.item); {
	case g.hasValue:
		return boolean(found.kind != resultNull && bytes.Equal(found.text, g.value)).number
	case !g.hasCount:
		return found.number
	case g.inHash:
		return x.count(found, errHashNotInteger)
	default:
		return x.count(found, errNotInteger)
	}
}

// fit reports whether the key has room for the goods. One that has the member or the unique item has none, or two would become one.
func (g *goods) fit(x *execution, key []byte) bool {
	switch {
	case g.hasValue:
		return g.find(x, key, g.item).kind == resultNull
	case g.hasCount:
		return g.held(x, key) <= math.MaxInt64-g.amount
	}
	return g.held(x, key) == 0
}

// lack says why a key that has not got the goods refuses.
func (g *goods) lack() string {
	if g.hasValue {
		return "does not find the item with that value"
	}
	return tooLittle
}

// runsOut reports whether the key or the item has a deadline. Goods travel without one, so a rental
// would be for good once it was given away, or given back. And goods that joined a rental would run out with it.
func (g *goods) runsOut(x *execution, key []byte) bool {
	return x.deadline(key, nil) != noDeadline || g.hasItem && x.deadline(key, appendMember(nil, typeHash, g.item)) != noDeadline
}

// callOn returns a command's arguments, given its kv key.
func callOn(key []byte, rest ...[]byte) call {
	return call{args: append([][]byte{key[keyPrefixLen:]}, rest...), keys: [][]byte{key}}
}

// count reads a stored number, with nil as 0.
func (x *execution) count(reply result, notInteger error) int64 {
	if reply.kind == resultNull {
		return 0
	}
	return x.integer(reply.text, notInteger)
}
