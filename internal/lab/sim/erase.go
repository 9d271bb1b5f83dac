package sim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// tenant is a player whose client sends one TXN at a time: a change of name, an erasure,
// or one of those again. So it knows what each must get, and what an export may show.
type tenant struct {
	*oracle
	tag   string
	names []string // after each new TXN, and "" while there is no such player
	done  int      // indexes the name after the last that was answered
	sent  []*tenantTxn
}

type tenantTxn struct {
	words    string
	erasure  bool
	reply    []byte
	isErased bool
}

func (o *oracle) newTenant() *tenant {
	for n := 0; ; n++ {
		if tag := fmt.Sprintf("{tenant:%d}", n); view.EvenChain(view.SlotOf([]byte(tag)), len(o.chains)) == o.id {
			return &tenant{oracle: o, tag: tag, names: []string{""}}
		}
	}
}

func (t *tenant) start() {
	t.export()
	t.next()
}

func (t *tenant) next() {
	if len(t.sent) > 0 && t.chance(0.4) {
		t.insist(oneOf(t.world, t.sent...), t.checkRepeat)
		return
	}
	n := len(t.names)
	id, name := fmt.Sprint("tenant-", n), fmt.Sprint("name-", n)
	if millis := epoch.Add(t.now).UnixMilli(); t.chance(0.5) && t.shape.settings.RequestRetention > 2*t.now+resumeWithin {
		id = fmt.Sprintf("%08x-%04x-7000-9000-%012x", millis>>16, millis&0xffff, n)
	}
	txn := &tenantTxn{words: fmt.Sprintf("TXN %s %s 4 SET %[1]s:name %[3]s GET 3 SET %[1]s:alias %[3]s", t.tag, id, name)}
	if t.chance(0.3) {
		txn, name = &tenantTxn{words: fmt.Sprintf("TXN %s %s 2 TAGERASE %[1]s", t.tag, id), erasure: true}, ""
	}
	t.names = append(t.names, name)
	t.insist(txn, t.checkFirst)
}

// insist sends a TXN until it is answered. Earlier attempts may still arrive afterwards.
func (t *tenant) insist(txn *tenantTxn, check func(*tenantTxn, []byte)) {
	answered := false
	var send func()
	send = func() {
		if answered {
			return
		}
		t.accounts[0].submit(&attempt{request: parse(txn.words), answered: func(reply []byte) {
			if !answered {
				answered = true
				check(txn, reply)
				t.after(t.upTo(2*t.shape.thinkTime), t.next)
			}
		}})
		t.after(t.about(retryAfter), send)
	}
	send()
}

func (t *tenant) checkFirst(txn *tenantTxn, reply []byte) {
	was := t.names[t.done]
	if reply[0] != '*' || !txn.erasure && parseReply(reply).items[0].text != was {
		t.fail(ErasedStaysGone, "%s was answered %q when the name was %q", txn.words, reply, was)
	}
	for _, earlier := range t.sent {
		earlier.isErased = earlier.isErased || txn.erasure && !earlier.erasure
	}
	txn.reply, t.sent = reply, append(t.sent, txn)
	t.done++
}

func (t *tenant) checkRepeat(txn *tenantTxn, reply []byte) {
	t.reachIf(txn.isErased, IDErased)
	if txn.isErased && !bytes.HasPrefix(reply, []byte("-IDERASED applied")) {
		t.fail(ErasedStaysGone, "%s was erased, and is answered %q", txn.words, reply)
	} else if !txn.isErased && !bytes.Equal(reply, txn.reply) {
		t.fail(AtMostOnce, "%s was answered %q, and then %q", txn.words, txn.reply, reply)
	}
}

func (t *tenant) export() {
	t.after(t.upTo(2*t.shape.thinkTime), t.export)
	least := t.done
	t.readAnything(func(r *replica) func() {
		got := parseReply(parse("TAGEXPORT "+t.tag).Read(r.stored().open(), r, command.RESP2, nil)).items
		return func() {
			name := ""
			if len(got) > 0 {
				name = got[0].items[2].text
			}
			if len(got) > 0 && (len(got) != 2 || got[1].items[2].text != name) || !slices.Contains(t.names[least:], name) {
				t.fail(ErasedStaysGone, "%v exports %v, when the name was one of %q", r, got, t.names[least:])
			}
		}
	})
}
