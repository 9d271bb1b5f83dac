package history

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Page is an Op's part of a chain's change feed.
type Page struct {
	// Reader numbers those who read the feed from its start: first the one that follows it, and then the audits.
	Reader int    `json:"reader"`
	From   string `json:"from"`
	Next   string `json:"next,omitempty"`
	AtEnd  bool   `json:"at_end,omitempty"`
	// Fed has the entries that the account's requests made.
	Fed []Fed `json:"fed,omitempty"`
}

// Fed is what the feed says of one request.
type Fed struct {
	ID      string `json:"id"`
	Applied bool   `json:"applied"`
	Balance int64  `json:"balance,omitempty"`
}

// follower takes each page from another replica, or from a node that used to be one.
func (p *Probe) follower(ctx context.Context, a *account) {
	for rest(ctx, a.pace, nil) {
		r := a.currentRoute()
		op := p.exchange(ctx, a, Op{Kind: Feed, Node: pick(slices.Concat(r.members, r.former)), Page: &Page{From: a.cursor}})
		if op.Outcome == OK {
			a.cursor = op.Page.Next
		}
	}
}

// auditFeed has the follower read to the end, and then reads each member's feed from the start.
func (p *Probe) auditFeed(ctx context.Context, a *account) {
	for reader := range 1 + len(a.currentRoute().members) {
		for page := (Page{Next: a.cursor}); !page.AtEnd; {
			op := p.insist(ctx, a, max(reader-1, 0), Op{Kind: Feed, Page: &Page{Reader: reader, From: page.Next}})
			if page = *op.Page; op.Outcome != OK {
				break
			}
		}
		a.cursor = oldest
	}
}

const oldest = "OLDEST"

// parsePage returns a new Page, since the one that was asked for may be in the record already.
func (a *account) parsePage(asked Page, reply any) (_ *Page, ok bool) {
	defer func() { ok = recover() == nil }() // A reply of the wrong shape fails one of the assertions.
	parts := reply.([]any)
	asked.Next, asked.AtEnd = parts[0].(string), parts[2].(string) == "0"
	for _, entry := range parts[1].([]any) {
		var balance int64
		namesakes := false
		for _, change := range entry.([]any)[3].([]any) {
			if words := change.([]any); words[0] == "SET" && words[1] == a.balanceKey {
				balance, _ = strconv.ParseInt(words[2].(string), 10, 64)
			} else if key, _ := words[1].(string); strings.HasPrefix(key, namesakePrefix) {
				namesakes = true
			}
		}
		for _, request := range entry.([]any)[2].([]any) {
			id, outcome := request.([]any)[0].(string), request.([]any)[1].(string)
			if _, ours := a.sent.Load(id); ours && !namesakes {
				asked.Fed = append(asked.Fed, Fed{id, outcome == "OK", balance})
			}
		}
	}
	return &asked, true
}

// checkFeed holds each reader's pages against what the account's clients were told.
// It takes the ops in the order of their calls.
func checkFeed(findings *Findings, ops []*Op, fates map[string]*fate) {
	readers := map[int][]*Op{}
	for _, op := range ops {
		if op.Kind == Feed && op.Outcome == OK {
			readers[op.Page.Reader] = append(readers[op.Page.Reader], op)
		}
	}
	for _, pages := range readers {
		checkReader(findings, pages, fates)
	}
}

func checkReader(findings *Findings, pages []*Op, fates map[string]*fate) {
	var (
		once    = findings.Claim(AtMostOnce, "the feed gives no request twice")
		agrees  = findings.Claim(Linearizable, "the feed says of each request what its client was told")
		ordered = findings.Claim(Linearizable, "each balance in the feed follows from the one before")
		whole   = findings.Claim(Durable, "a feed that has been read to its end had every acknowledged write")
		ended   = findings.Claim(Tested, "every reader of a feed reached its end")

		balance int64
		seen    = map[string]bool{}
	)
	for _, op := range pages {
		for _, fed := range op.Page.Fed {
			once.Case(!seen[fed.ID], "%v repeats %s", op, fed.ID)
			seen[fed.ID] = true
			f := fates[fed.ID]
			if f == nil { // It was sent by a Probe whose record is missing.
				f = &fate{earliest: never}
			}
			told := f.final == nil || fed.Applied == (f.final.Outcome == OK) && fed.Balance == f.final.Balance
			agrees.Case(told && f.earliest < op.Return, "%v has %+v; but %v", op, fed, f.final)
			if fed.Applied {
				ordered.Case(fed.Balance == balance+f.Amount, "%v has %+v, which is for %d, after a balance of %d", op, fed, f.Amount, balance)
				balance = fed.Balance
			}
		}
		if missing := ""; op.Page.AtEnd {
			for id, f := range fates {
				if f.final != nil && f.final.Return < op.Call && !seen[id] {
					missing = fmt.Sprint(f.final)
				}
			}
			whole.Case(missing == "", "%v lacks %s", op, missing)
		}
	}
	last := pages[len(pages)-1]
	ended.Case(last.Page.AtEnd, "%v is the last page of reader %d", last, last.Page.Reader)
}
