package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// watchedShare of the ops come between two sights of the node's view.
const watchedShare = 0.2

// exchange sends the op to its node, and records and returns it with its outcome.
func (p *Probe) exchange(ctx context.Context, a *account, op Op) Op {
	op.Chain, op.Call, op.Outcome = a.chain, Now(), Unsent
	c, err := p.borrow(ctx, op.Node)
	if err == nil {
		err = a.converse(c, &op)
		p.giveBack(op.Node, c, err)
	}
	if op.Return == 0 {
		op.Return, op.Error = Now(), err.Error()
	}
	if op.Outcome == Moved {
		a.doubtRoute(op)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ops.add(op)
	return op
}

// converse does not pipeline, so that the three answers are certainly in order.
// A watched op's time includes both sights.
func (a *account) converse(c *conn, op *Op) (err error) {
	look := func() (*Sight, error) {
		replies, err := c.do(a.viewCommand())
		if err != nil {
			return nil, err
		}
		return parseSight(c, replies[0]), nil
	}
	watched := rand.Float64() < watchedShare
	if watched {
		if op.Before, err = look(); err != nil {
			return err
		}
	}
	op.Outcome = Unanswered
	replies, err := c.do(a.command(op))
	if err != nil {
		return err
	}
	a.interpret(op, replies[0])
	if watched {
		op.After, err = look()
	}
	op.Return = Now()
	return err
}

func (a *account) viewCommand() []string { return []string{"PICKET", "VIEW", a.balanceKey} }

// parseSight returns nil if the node knows no view yet.
func parseSight(c *conn, reply any) *Sight {
	f := fields(reply)
	number, err := strconv.ParseUint(f["view"], 10, 64)
	if err != nil {
		return nil
	}
	chain, _ := strconv.ParseUint(f["chain"], 10, 16)
	return &Sight{Process: c.process, Chain: view.ChainID(chain), View: view.Number(number), Role: f["role"], Lease: f["lease"] == "1"}
}

func (a *account) command(op *Op) []string {
	switch op.Kind {
	case Read:
		return []string{"GET", a.balanceKey}
	case Peek:
		return []string{"SET", a.balanceKey, "0", "NX", "GET"}
	case Audit:
		return []string{"HGETALL", a.receiptsKey}
	case Feed:
		return []string{"PICKET", "FEED", strconv.Itoa(int(a.chain)), op.Page.From}
	case Rename, Erase, Export:
		return a.tenantCommand(op)
	}
	amount := strconv.FormatInt(op.Amount, 10)
	// The receipt comes first, so that a refusal has something to undo.
	return []string{"TXN", a.balanceKey, op.ID,
		"4", "HINCRBY", a.receiptsKey, op.ID, amount,
		"5", "REQUIRE", "GE", strconv.FormatInt(-op.Amount, 10), "GET", a.balanceKey,
		"3", "INCRBY", a.balanceKey, amount}
}

var outcomeOfError = map[string]Outcome{
	"UNAVAILABLE": TryAgain, "MOVED": Moved, "NOSPACE": NoSpace, "INDOUBT": InDoubt, "REFUSED": Refused, "HELD": Refused, "IDERASED": Erased,
}

func (a *account) interpret(op *Op, reply any) {
	if text, failed := reply.(errorReply); failed {
		prefix, _, _ := strings.Cut(string(text), " ")
		op.Outcome, op.Error = outcomeOfError[prefix], string(text)
		if op.Outcome == "" || op.Outcome == Refused && op.Kind != Write || op.Outcome == Erased && op.Kind != Rename {
			op.Outcome = Unexpected
		}
		return
	}
	op.Outcome = OK
	number := func(value any) int64 {
		text, _ := value.(string)
		n, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			op.Outcome, op.Error = Unexpected, fmt.Sprintf("%.200q", fmt.Sprint(reply))
		}
		return n
	}
	switch steps, _ := reply.([]any); {
	case op.Kind == Feed:
		if page, ok := a.parsePage(*op.Page, reply); ok {
			op.Page = page
		} else {
			number(nil)
		}
	case op.Kind == Rename, op.Kind == Erase, op.Kind == Export:
		op.Names = namesIn(op.Kind, steps)
	case op.Kind == Audit:
		op.Receipts = map[string]int64{}
		for id, amount := range fields(reply) {
			op.Receipts[id] = number(amount)
		}
	case op.Kind == Write && len(steps) == 3:
		op.Balance = number(steps[2])
	case op.Kind == Write:
		number(nil)
	case reply != nil:
		op.Balance = number(reply)
	}
}
