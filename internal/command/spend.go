package command

import (
	"errors"
	"slices"
	"strings"
)

// SPEND and HSPEND exist only as steps. A transfer runs them as goods that go nowhere. These are their forms in a TXN,
// which has no refund, and so minds neither deadlines nor held goods.
var spendSpecs = []spec{
	{name: "spend", args: "kv", write: true, single: spendGoods},
	{name: "hspend", args: "kfv", write: true, byField: true, single: spendGoods},
}

const tooLittle = "has too little to take"

// lookupStep is lookup for a step of a TXN.
func lookupStep(name []byte) *spec {
	if s := lookup(name); s != nil {
		return s
	} else if i := slices.IndexFunc(spendSpecs, func(s spec) bool { return Is(name, s.name) }); i >= 0 {
		return &spendSpecs[i]
	}
	return nil
}

// shortfall fails a SPEND or an HSPEND, which does not know its step's number.
type shortfall struct{ found result }

func (*shortfall) Error() string { return tooLittle }

// spendGoods replies with what is left.
func spendGoods(x *execution, c call) result {
	g, err := goodsKindOf([]byte(c.name)).parse(c.args)
	if err != nil {
		x.fail(err)
		return null
	}
	held := g.held(x, c.key())
	if held < g.amount {
		x.fail(&shortfall{g.find(x, c.key(), g.item)})
		return null
	}
	g.add(x, g, c.key(), -g.amount)
	return integer(held - g.amount)
}

// failure words the error that a step has ended in.
func (s *step) failure(number int, err error) error {
	if short, is := errors.AsType[*shortfall](err); is {
		return refuse(number, strings.ToUpper(s.name)+" "+tooLittle, s.key(), short.found)
	}
	return inStep(number, err)
}
