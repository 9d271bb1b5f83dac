package history

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/google/uuid"
)

// Beside its account, each chain has a tenant: a player with two keys that hold the same name. The tenant's
// client renames it, erases it, and repeats such requests, and sends nothing new until the last is answered.
// A new name is its request's ID.

func (a *account) tenantKey(name string) string { return "{" + a.tenantTag + "}" + name }

func (p *Probe) tenant(ctx context.Context, a *account) {
	var answered []Op
	for rest(ctx, a.pace, nil) {
		op := Op{Kind: Rename, Request: Request{ID: cryptorand.Text()}}
		if rand.IntN(2) == 0 {
			op.ID = uuid.Must(uuid.NewV7()).String()
		}
		switch dice := rand.IntN(10); {
		case dice < 4 && len(answered) > 0:
			op = pick(answered[max(len(answered)-10, 0):])
		case dice < 6:
			op.Kind = Erase
		}
		if p.insist(ctx, a, 0, op); !op.Again {
			op.Again = true
			answered = append(answered, op)
		}
	}
}

func (p *Probe) exporter(ctx context.Context, a *account) {
	for rest(ctx, a.pace, nil) {
		r := a.currentRoute()
		p.exchange(ctx, a, Op{Kind: Export, Node: pick(slices.Concat(r.members, r.former))})
	}
}

func (a *account) tenantCommand(op *Op) []string {
	name, alias := a.tenantKey("name"), a.tenantKey("alias")
	switch op.Kind {
	case Rename:
		return []string{"TXN", name, op.ID, "4", "SET", name, op.ID, "GET", "3", "SET", alias, op.ID}
	case Erase:
		return []string{"TXN", name, op.ID, "2", "TAGERASE", name}
	}
	return []string{"TAGEXPORT", name}
}

// namesIn returns the names that a reply shows: the old one of a Rename, or one for each key of an Export.
func namesIn(kind Kind, reply []any) (names []string) {
	for i, item := range reply {
		if words, _ := item.([]any); kind == Export && len(words) > 0 {
			item = words[len(words)-1]
		}
		if name, _ := item.(string); name != "" && (kind == Export || kind == Rename && i == 0) {
			names = append(names, name)
		}
	}
	return names
}

// tenancy is a tenant's name from one request on. It is "" while there is no such player.
type tenancy struct {
	name           string
	began, settled Time // the request's first call, and its answer
	erased         bool // its reply has been
	first          *Op
}

// checkTenant takes a chain's ops in the order of their calls.
func checkTenant(findings *Findings, ops []*Op) {
	if !slices.ContainsFunc(ops, func(op *Op) bool { return op.Kind == Rename }) {
		return
	}
	var (
		renames = findings.Claim(Linearizable, "a rename finds the last name, or none after an erasure")
		exports = findings.Claim(Linearizable, "an export shows all of a tag as of one instant, and nothing that was erased before it")
		spent   = findings.Claim(AtMostOnce, "a request whose reply was erased gets IDERASED")
		kept    = findings.Claim(AtMostOnce, "any other request of an erased player gets its first reply again")

		past = []*tenancy{{}}
		byID = map[string]*tenancy{}
	)
	for _, op := range ops {
		if op.Kind != Rename && op.Kind != Erase {
			continue
		}
		t := byID[op.ID]
		if t == nil {
			t = &tenancy{began: op.Call, settled: never}
			if op.Kind == Rename {
				t.name = op.ID
			}
			byID[op.ID], past = t, append(past, t)
		}
		switch shown := strings.Join(op.Names, " "); {
		case !op.Outcome.Final():
		case t.erased:
			spent.Case(op.Outcome == Erased, "%v", op)
		case t.first != nil:
			kept.Case(op.Outcome == OK && slices.Equal(op.Names, t.first.Names), "%v; but %v", t.first, op)
		default:
			was := past[len(past)-2].name
			renames.Case(op.Outcome == OK && (op.Kind == Erase || shown == was), "%v, after the name %q", op, was)
			t.first, t.settled = op, op.Return
			for _, earlier := range past {
				earlier.erased = earlier.erased || op.Kind == Erase && earlier.name != ""
			}
		}
	}
	for _, op := range ops {
		if op.Kind == Export && op.Outcome == OK {
			exports.Case(mayShow(past, op), "%v", op)
		}
	}
}

// mayShow reports whether an export shows a name that the tenant may have had while it ran.
func mayShow(past []*tenancy, export *Op) bool {
	for i, t := range past {
		over := i+1 < len(past) && past[i+1].settled < export.Call
		whole := slices.Equal(export.Names, []string{t.name, t.name}) || t.name == "" && len(export.Names) == 0
		if whole && !over && t.began < export.Return {
			return true
		}
	}
	return false
}
