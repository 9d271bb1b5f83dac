package command

import (
	"math"
	"strconv"
)

// goods are what one step of a transfer moves. Each kind is a count that can be taken from
// one key and added to another, which is why the store can always work out the refund itself.
type goods struct {
	*goodsKind
	item   []byte // the field or member
	amount int64
}

type goodsKind struct {
	name              string // of the step, in lower case
	hasItem, hasCount bool   // which arguments follow the two keys
	held              func(x *execution, key, item []byte) int64
	add               func(x *execution, key, item []byte, n int64)
}

var goodsKinds = []goodsKind{{
	name: "give", hasCount: true,
	held: func(x *execution, key, _ []byte) int64 { return x.count(get(x, callOn(key)), errNotInteger) },
	add:  func(x *execution, key, _ []byte, n int64) { x.addTo(key, n) },
}, {
	name: "hgive", hasItem: true, hasCount: true,
	held: func(x *execution, key, item []byte) int64 {
		return x.count(hget(x, callOn(key, item)), errHashNotInteger)
	},
	add: func(x *execution, key, item []byte, n int64) {
		hincrby(x, callOn(key, item, strconv.AppendInt(nil, n, 10)))
	},
}, {
	name: "sgive", hasItem: true,
	held: func(x *execution, key, item []byte) int64 { return sismember(x, callOn(key, item)).number },
	add: func(x *execution, key, item []byte, n int64) {
		if n > 0 {
			sadd(x, callOn(key, item))
		} else {
			srem(x, callOn(key, item))
		}
	},
}}

func goodsKindOf(name []byte) *goodsKind {
	for i := range goodsKinds {
		if Is(name, goodsKinds[i].name) {
			return &goodsKinds[i]
		}
	}
	return nil
}

// parse parses: from to [item] [amount]
func (k *goodsKind) parse(args [][]byte) (*goods, error) {
	if len(args) != 2+int(boolean(k.hasItem).number+boolean(k.hasCount).number) {
		return nil, WrongArity(k.name)
	}
	g := &goods{goodsKind: k, amount: 1}
	if k.hasItem {
		if g.item = args[2]; len(g.item) > MaxKey {
			return nil, errFieldTooLong
		}
	}
	if k.hasCount {
		if g.amount, _ = parseInt(args[len(args)-1]); g.amount < 1 {
			return nil, errGiveAmount
		}
	}
	return g, nil
}

// fit reports whether the key has room for the goods. A set that has the member has none, or two would become one.
func (g *goods) fit(x *execution, key []byte) bool {
	most := int64(1)
	if g.hasCount {
		most = math.MaxInt64
	}
	return g.held(x, key, g.item) <= most-g.amount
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
