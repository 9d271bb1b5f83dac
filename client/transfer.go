package client

import (
	"context"
)

// Transfer moves coins and items between two {hash tags}, such as two players, or a player and a drop.
// All of its steps take effect or none does, once, and Picket finishes it whatever becomes of the caller.
//
//	swap := client.NewTransfer("{p:42}").
//		Give("{p:42}:wallet", "{p:7}:wallet", 300).
//		GiveField("{p:7}:inventory", "{p:42}:inventory", "sword", 1)
//	err := c.Transfer(ctx, swap)
//
// It starts at its home, where it takes what home gives. It then does all of the other half at one instant, and last
// brings home what it got there, or the refund. A reader may thus find goods in neither place for a moment, but never in both.
//
// It may also give from its home to up to 8 further tags, such as the house's. Those only receive, and cannot refuse.
//
// It need give nothing. Its other half then runs once for the home's request ID, as a receipt's refund must:
//
//	client.NewTransferWithID("{receipt:77}", "refund").Do("DECRBY", "{p:42}:wallet", "500")
//
// Each method adds a step and returns the Transfer.
type Transfer struct {
	home  string
	steps *Txn
}

// NewTransfer starts a Transfer with a fresh request ID. Home is any key with that side's hash tag.
func NewTransfer(home string) *Transfer { return &Transfer{home, NewTxn()} }

// NewTransferWithID starts a Transfer with the caller's request ID, as [NewTxnWithID] does a Txn.
func NewTransferWithID(home, id string) *Transfer { return &Transfer{home, NewTxnWithID(id)} }

// ID returns the request ID.
func (t *Transfer) ID() string { return t.steps.id }

// Give moves part of a number, such as coins, from one key to another. It is refused if from has less.
func (t *Transfer) Give(from, to string, n int64) *Transfer {
	return t.Do("GIVE", from, to, decimal(n))
}

// GiveField is Give for a field of two hashes, such as an item's count in two inventories.
func (t *Transfer) GiveField(from, to, field string, n int64) *Transfer {
	return t.Do("HGIVE", from, to, field, decimal(n))
}

// GiveFieldAndPrune is GiveField, but removes the giver's field if that leaves it at 0.
func (t *Transfer) GiveFieldAndPrune(from, to, field string, n int64) *Transfer {
	return t.Do("HGIVE", from, to, field, decimal(n), "PRUNE")
}

// MoveField moves a unique item, which is a hash's field with its state as the value. It is refused
// unless from has the field with just that value, so a buyer gets what they saw, or if to has the field.
func (t *Transfer) MoveField(from, to, field, value string) *Transfer {
	return t.Do("HMOVE", from, to, field, value)
}

// Spend takes part of a number and gives it to nobody, as a fee does. It is refused if the key has less, and refunded if the Transfer is refused.
func (t *Transfer) Spend(key string, n int64) *Transfer {
	t.steps.Spend(key, n)
	return t
}

// SpendField is Spend for a hash's field, which it removes at 0.
func (t *Transfer) SpendField(key, field string, n int64) *Transfer {
	t.steps.SpendField(key, field, n)
	return t
}

// Spend subtracts from a number, and refuses the Txn if the key has less. Its reply is what is left.
func (t *Txn) Spend(key string, n int64) *Txn { return t.Do("SPEND", key, decimal(n)) }

// SpendField is Spend for a hash's field, which it removes at 0.
func (t *Txn) SpendField(key, field string, n int64) *Txn {
	return t.Do("HSPEND", key, field, decimal(n))
}

// GiveMember moves a member from one set to another. It is refused if from lacks it, or to has it.
func (t *Transfer) GiveMember(from, to, member string) *Transfer {
	return t.Do("SGIVE", from, to, member)
}

// Require refuses the Transfer unless the condition holds when its key's half runs.
func (t *Transfer) Require(c Condition) *Transfer {
	t.steps.Require(c)
	return t
}

// Do adds a write to the other half. At home and for a further payee only XADD is allowed, which runs once the Transfer is done.
func (t *Transfer) Do(command, key string, args ...string) *Transfer {
	t.steps.Do(command, key, args...)
	return t
}

// Eval adds a Lua script to the other half, which must have all of its keys. It runs once, and what it returns is dropped.
// An error from it refuses the whole Transfer.
func (t *Transfer) Eval(source string, keys []string, args ...string) *Transfer {
	t.steps.Eval(source, keys, args...)
	return t
}

// FCall is Eval for a function. It runs as its library was when the Transfer began.
func (t *Transfer) FCall(function string, keys []string, args ...string) *Transfer {
	t.steps.FCall(function, keys, args...)
	return t
}

// Transfer returns nil once both sides have their goods. After [ErrRefused], or another error of a step's,
// both have what they had before. After [ErrInDoubt], call it again or ask for the [Client.Outcome].
func (c *Client) Transfer(ctx context.Context, t *Transfer) error {
	_, err := c.do(ctx, awaitedWrite, t.home, append([]string{"TRANSFER", t.home, t.ID()}, t.steps.words...)...)
	return err
}

// StartTransfer is [Client.Transfer], but returns nil as soon as the Transfer is certain to be finished, one way or the other.
// That took 1.3 ms in place of 3.2 (journal/switches.md), but does not tell whether it was refused. Use it for gifts and payouts in bulk.
func (c *Client) StartTransfer(ctx context.Context, t *Transfer) error {
	_, err := c.do(ctx, write, t.home, append([]string{"TRANSFER", t.home, t.ID(), "NOWAIT"}, t.steps.words...)...)
	return err
}

// Outcome returns the error that [Client.Transfer] or [Client.Commit] would for that hash tag and request ID, and changes nothing.
// It returns [ErrPending] while a Transfer is under way, and [ErrNotFound] if the tag has not used the ID so far.
func (c *Client) Outcome(ctx context.Context, home, id string) error {
	_, err := c.TxnOutcome(ctx, home, id)
	return err
}
