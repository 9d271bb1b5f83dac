package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallow-arcade/picket/internal/command"
)

const clerksPerChain = 2

// book is a stream that clerks append to with WATCH and EXEC (W9). A clerk watches the book's flag, counts
// the lines, and adds one that says how many it saw. It sets the flag to the value that it had already, so
// only a WATCH that notices a change and change back keeps two clerks from writing the same number.
type book struct {
	account            *account
	flag, lines, count string
	postings           int
	// told has the stream ID that each posting's clerk was given, or "" if its EXEC was aborted.
	told map[string]string
}

func (o *oracle) openBook() {
	a := o.accounts[0]
	o.book = &book{account: a, flag: a.wallet + ":flag", lines: a.wallet + ":lines", count: a.wallet + ":count", told: map[string]string{}}
	for range clerksPerChain {
		o.after(o.upTo(o.leases(1)), o.book.work)
	}
}

// work is one turn of a clerk, which never sends anything again.
func (b *book) work() {
	o := b.account.oracle
	o.after(o.upTo(o.leases(1)), b.work)
	b.account.submit(&attempt{request: parse(command.WatchName + " " + b.flag), answered: func(version []byte) {
		seen, head := b.length(), o.writing.Members
		o.after(oneOf(o.world, o.upTo(10*o.shape.latency), o.upTo(o.leases(3))), func() {
			o.reachIf(len(head) > 0 && o.writing.Members[0] != head[0], WatchAcrossHeads)
			b.post(number(version), seen)
		})
	}})
}

func (b *book) length() int {
	return number(parse("XLEN "+b.lines).Read(b.account.oracle.state, nil, command.RESP2, nil))
}

func (b *book) post(version, seen int) {
	b.postings++
	name := fmt.Sprint("posting-", b.postings)
	exec := fmt.Sprintf("%s 1 %s %d  3 SET %[2]s up  5 XADD %[4]s * %s %d  2 INCR %s", command.ExecName, b.flag, version, b.lines, name, seen, b.count)
	b.account.submit(&attempt{request: parse(exec), answered: func(reply []byte) {
		if b.told[name] = ""; bytes.HasPrefix(reply, []byte("*3")) {
			b.told[name] = strings.Fields(string(reply))[3]
			b.account.oracle.reach(ExecApplied)
		}
	}})
}

// check compares what the clerks were told with the chain's final state.
func (b *book) check() {
	o := b.account.oracle
	const wordsPerLine = 8 // *2 $n ID *2 $n name $n seen
	words := strings.Fields(string(parse("XRANGE "+b.lines+" - +").Read(o.state, nil, command.RESP2, nil)))[1:]
	posted, last := map[string]string{}, [2]int64{}
	for i := 0; len(words) > 0; i, words = i+1, words[wordsPerLine:] {
		id, name, seen := words[2], words[5], words[7]
		var at [2]int64
		fmt.Sscanf(id, "%d-%d", &at[0], &at[1])
		switch {
		case seen != strconv.Itoa(i):
			o.fail(WatchHolds, "%s saw %s lines in %s, and comes after %d", name, seen, b.lines, i)
		case slices.Compare(at[:], last[:]) <= 0:
			o.fail(LinesInOrder, "%s follows %v in %s", id, last, b.lines)
		}
		posted[name], last = id, at
	}
	for _, name := range slices.Sorted(maps.Keys(b.told)) {
		if posted[name] != b.told[name] {
			o.fail(NothingLost, "%s was answered %q, and is in %s as %q", name, b.told[name], b.lines, posted[name])
		}
	}
	if count := number(parse("GET "+b.count).Read(o.state, nil, command.RESP2, nil)); count != len(posted) {
		o.fail(WatchHolds, "%s has %d lines, and the same EXECs have counted %d", b.lines, len(posted), count)
	}
}
