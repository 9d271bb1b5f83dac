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

// GiveMember moves a member from one set to another. It is refused if from lacks it, or to has it.
func (t *Transfer) GiveMember(from, to, member string) *Transfer {
	return t.Do("SGIVE", from, to, member)
}

// Require refuses the Transfer unless the condition holds when its key's half runs.
func (t *Transfer) Require(c Condition) *Transfer {
	t.steps.Require(c)
	return t
}

// Do adds a write to the other half. At home only XADD is allowed, which runs once the Transfer is done.
func (t *Transfer) Do(command, key string, args ...string) *Transfer {
	t.steps.Do(command, key, args...)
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
