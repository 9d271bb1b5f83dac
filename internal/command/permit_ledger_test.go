package command

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
)

func TestTrimmingInXaddNeedsTheRightToXtrim(t *testing.T) {
	carriers := map[string]func(xadd string) string{
		"alone":   func(xadd string) string { return xadd },
		"TXN":     func(xadd string) string { return "TXN {a} id " + counted(xadd) },
		"script":  func(xadd string) string { return calling(xadd) },
		"away":    func(xadd string) string { return "TRANSFER {b} id NOWAIT " + counted(xadd) },
		"home":    func(xadd string) string { return "TRANSFER {a} id NOWAIT 2 INCR {b}n " + counted(xadd) },
		"payee":   func(xadd string) string { return "TRANSFER {b} id NOWAIT 2 INCR {c}n " + counted(xadd) },
		"in TXN":  func(xadd string) string { return "TXN {a} id " + counted(calling(xadd)) },
		"in away": func(xadd string) string { return "TRANSFER {b} id NOWAIT " + counted(calling(xadd)) },
	}
	for name, carry := range carriers {
		for _, c := range []struct{ rules, options, length string }{
			{"-xtrim", "MAXLEN 0 * n 2", ":1"},
			{"-xtrim", "NOMKSTREAM LIMIT 5 minid ~ 5 * n 2", ":1"},
			{"-xtrim", "* MAXLEN 0", ":2"},
			{"", "MAXLEN 0 * n 2", ":0"},
		} {
			d, line := newDB(t), carry("XADD {a}ledger "+c.options)
			d.say("XADD {a}ledger 1-0 n 1")
			got := d.sendAs("~* +@all "+c.rules, line)
			if d.finishAll(); got == "+PENDING" {
				got = d.sendAs("~* +@all "+c.rules, line)
			}
			if length := d.say("XLEN {a}ledger"); length != c.length || strings.Contains(got, "'xtrim' command, which MAXLEN") != (length == ":1") {
				t.Errorf("%s, %+v: got %s, and the ledger has %s", name, c, got, length)
			}
		}
	}
}

func counted(step string) string {
	return strconv.Itoa(len(strings.Fields(step))) + " " + step
}

func calling(command string) string {
	return "EVAL return(redis.call(unpack(ARGV))) 1 {a}ledger " + command
}

func TestATxnOnlyUserWritesOnlyUnderAnID(t *testing.T) {
	rules, err := acl.TxnOnly("")
	if err != nil {
		t.Fatal(err)
	}
	d := newDB(t)
	for _, c := range [][2]string{
		{"INCR {a}ledger", "-NOPERM"},
		{"GETEX {a}ledger PERSIST", "-NOPERM"},
		{calling("INCR {a}ledger"), "-ERR ACL failure in script"},
		{"TXN {a} erase 2 TAGERASE {a}", "-NOPERM"},
		{"TXN {a} one 2 INCR {a}ledger", "*1\r\n:1"},
		{"FCALL txn 1 {a} two " + counted(calling("INCR {a}ledger")), "*1\r\n:2"},
		{"TRANSFER {b} three NOWAIT " + counted(calling("INCR {a}ledger")), "+PENDING"},
		{calling("GET {a}ledger"), "$1\r\n3"},
		{"OUTCOME {b} three", "+DONE"},
	} {
		if got := d.sendAs(rules, c[0]); !strings.HasPrefix(got, c[1]) {
			t.Errorf("%s: got %q, want %q", c[0], got, c[1])
		}
		d.finishAll()
	}

	rules, _ = acl.TxnOnly("~{t1:* -del")
	for line, want := range map[string]string{"TXN {t1:a} 1 2 INCR {t1:a}": "*1", "TXN {t1:a} 2 2 DEL {t1:a}": "-NOPERM", "GET {a}ledger": "-NOPERM"} {
		if got := d.sendAs(rules, line); !strings.HasPrefix(got, want) {
			t.Errorf("a tenant's %s: got %q, want %q", line, got, want)
		}
	}
	if _, err := acl.TxnOnly("+incr"); err == nil || !strings.Contains(err.Error(), "INCR with no request ID") {
		t.Errorf("a rule that undoes the role gets %v", err)
	}
}
