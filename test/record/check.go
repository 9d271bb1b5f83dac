package main

import (
	"cmp"
	"container/heap"
	"fmt"
	"maps"
	"os"
	"slices"
	"sort"
	"strings"
)

type entry struct {
	chain, view, seq int
	time, order      int64
	raw              R
	vers             []*version
}

// version is a tag's state after an entry.
type version struct {
	e                 *entry
	tag               string
	n                 int
	st                State
	keys              []string
	erase             bool
	by                *group
	notBefore, seenAt int64
	implies           []*version
	reply             R
}

// group is all the attempts at one write.
type group struct {
	ops                 []*Op
	v                   *version
	applier             bool
	take, give, settle  *version
	outcome             string
	stages              map[string]*version
	parts               int
	net, back, ifDone   map[string]int64
	delivered, released bool
}

var (
	counts, broken = map[string]int{}, map[string]int{}
	hist           = map[string][]*version{}
	held           = map[string]int64{} // goods that pending transfers have taken
	t00            int64
)

func clip(s string) string {
	if len(s) > 420 {
		return s[:300] + " ... " + s[len(s)-100:]
	}
	return s
}
func (o *Op) String() string {
	return fmt.Sprintf("op %d conn %d n%d mode %q %.4f..%.4f %s %s => %s", o.ID, o.Conn, o.Node+1, o.Mode+o.Library, float64(o.T0-t00)/1e9, float64(o.T1-t00)/1e9, o.Kind, clip(fmt.Sprint(o.Cmds)), clip(o.Reply.String()))
}
func (v *version) String() string {
	if v == nil || v.e == nil {
		return "the start"
	}
	return fmt.Sprintf("%s#%d chain %d at %.3f %s", v.tag, v.n, v.e.chain, float64(v.e.time*1e6-t00)/1e9, clip(v.e.raw.String()))
}
func bad(what string, detail ...any) {
	if broken[what]++; broken[what] <= 3 {
		fmt.Println("VIOLATION", what)
		for _, d := range detail {
			fmt.Println("    ", d)
		}
	}
}
func position(cursor string) (view, seq int) {
	if cursor == "END" {
		return 0, 1 << 60
	}
	fmt.Sscanf(cursor, "%d-%d-", &view, &seq)
	return
}
func versions(tag string) []*version {
	if hist[tag] == nil {
		hist[tag] = []*version{{tag: tag}}
	}
	return hist[tag]
}
func token(s string) int64 {
	s, _, _ = strings.Cut(s, "|")
	if i := strings.LastIndexByte(s, 't'); i >= 0 && strings.HasSuffix(s, ".") {
		return atoi(s[i+1 : len(s)-1])
	}
	return 0
}
func idTime(id string) (ms int64) {
	if _, err := fmt.Sscanf(strings.Replace(id, "-", "", 1), "%x", &ms); err != nil || len(id) != 36 {
		return 1 << 60
	}
	return ms
}
func answered(o *Op) bool { return !o.Reply.doubt() && !o.Reply.notDone() }
func replyOf(o *Op) R {
	if o.Kind == "exec" {
		return canonAll(o.Cmds, o.Reply)
	}
	return canon(o.Cmds[0], o.Reply)
}
func (m *run) op(o *Op) R {
	if o.Kind != "exec" {
		return m.do(o.Cmds[0])
	}
	var a []R
	for _, w := range o.Cmds {
		a = append(a, m.do(w))
	}
	return arr(a...)
}

var reads = map[string]bool{}

func init() {
	for _, w := range strings.Fields("GET MGET HGETALL HGET HLEN HMGET SMEMBERS SCARD XRANGE XLEN PEXPIRETIME HPEXPIRETIME EXISTS TYPE TAGEXPORT OUTCOME WATCH ZRANGE ZREVRANGE ZRANK ZREVRANK ZSCORE ZCARD ZCOUNT XREAD EVAL_RO EVALSHA_RO FCALL_RO") {
		reads[w] = true
	}
}

// check returns how often each kind of violation occurs. dir has what Picket's commands printed, if any ran.
//
// The feed only proposes an order of each tag's writes. The checker proves that order against the record: each entry
// is the model's effect of exactly one request, each reply is the model's at some place in the order, and those places
// agree with real time and with each connection's order.
func check(ops []*Op, dir string) map[string]int {
	counts, broken, hist, held, fees = map[string]int{}, map[string]int{}, map[string][]*version{}, map[string]int64{}, 0
	for _, o := range ops {
		if w := o.Cmds[0]; w[0] == "XREAD" && o.Reply.K == '_' { // A nil speaks of the moment of the timeout.
			if o.T0 += (atoi(w[4]) - 1) * 1e6; o.T0 > o.T1 {
				bad("XREAD gave nil before its timeout", o)
			}
		}
	}
	slices.SortStableFunc(ops, func(a, b *Op) int { return cmp.Compare(a.T0, b.T0) })
	t00 = ops[0].T0
	fmt.Printf("time 0 is %.3f\n", float64(t00)/1e9)
	ops = plant(ops)
	rights(ops)
	limits(ops)
	restoredIDs(ops)
	ops = slices.DeleteFunc(ops, func(o *Op) bool { return o.Kind == "restored" })
	byID, groups, getdels := map[int64]*Op{}, map[string]*group{}, map[string][]*Op{}
	of := map[*Op]*group{}
	for _, o := range ops {
		byID[o.ID] = o
		w := o.Cmds[0]
		counts["reply "+cmp.Or(o.Reply.code(), map[bool]string{true: "none: " + strings.Fields(o.Reply.S + " x")[0], false: "good"}[o.Reply.K == 0])]++
		if o.Odd || o.Reply.K == '?' {
			bad("odd reply or scan", o)
		}
		if o.Reply.code() == "MOVED" && !strings.ContainsAny(o.Mode, "DR") {
			counts["MOVED to a plain client (only SIGTERM excuses it)"]++
		}
		if o.Kind == "scan" {
			counts["whole scans "+w[0]]++
		}
		if o.Kind == "reuse" {
			if counts["checked reuses of an ID"]++; answered(o) && o.Reply.code() != "IDREUSED" && (o.Tag[0] != 'g' || o.Reply.code() != "IDERASED") {
				bad("an ID ran with other steps", o)
			}
			o.Tag = ""
			continue
		}
		switch c := o.Reply.code(); {
		case c == "WOULDWAIT" && !strings.Contains(o.Mode, "N"), c == "FELLOFF" && !(*mayFill && o.Final), c == "BADCURSOR", c == "IDREUSED", c == "IDEXPIRED" && o.T1/1e6-idTime(w[2]) < int64(*retained)*1000-100, c == "NOSPACE" && !*mayFill, c == "CROSSSLOT" && !*old,
			c == "ERR" && !o.Reply.notDone() && !(o.Kind == "flag" && strings.Contains(o.Reply.S, "not found")) && !strings.Contains(o.Reply.S, "no such key"):
			bad("unexpected "+c, o)
		}
		if o.Tag == "" || reads[w[0]] && w[0] != "OUTCOME" {
			continue
		}
		name := itoa(o.ID)
		if w[0] == "TXN" || w[0] == "TRANSFER" || w[0] == "OUTCOME" {
			if name = w[2]; strings.HasPrefix(name, "gift") {
				name += o.Tag
			}
		}
		if groups[name] == nil {
			groups[name] = &group{}
		}
		if of[o] = groups[name]; w[0] != "OUTCOME" {
			of[o].ops = append(of[o].ops, o)
		}
		if w[0] == "GETDEL" && o.Reply.K == '$' {
			getdels[o.Reply.S] = append(getdels[o.Reply.S], o)
		} else if w[0] == "GETDEL" && o.Reply.doubt() {
			getdels[w[1]] = append(getdels[w[1]], o)
		}
	}

	// All pages, from whichever node and at whatever time, are windows on one list.
	feeds := map[int]map[int]*entry{}
	for _, o := range ops {
		if o.Kind == "feed" && o.Reply.K == '*' {
			ch := int(atoi(o.Cmds[0][2]))
			if feeds[ch] == nil {
				feeds[ch] = map[int]*entry{}
			}
			for _, r := range o.Reply.A[1].A {
				view, seq := position(r.A[0].S)
				if atoi(r.A[1].S) > o.T1/1e6+2000 { // Deadlines go by this time, so keys would expire early.
					bad("the chain's time is over 2 s ahead", o, clip(r.String()))
				}
				if e := feeds[ch][seq]; e == nil {
					feeds[ch][seq] = &entry{chain: ch, view: view, seq: seq, time: atoi(r.A[1].S), raw: r}
				} else if !equal(e.raw, r) {
					bad("two feed entries at one place", clip(e.raw.String()), clip(r.String()))
				}
			}
		}
	}
	lists, chainOf := map[int][]*entry{}, map[string]int{}
	for ch, m := range feeds {
		for _, seq := range slices.Sorted(maps.Keys(m)) {
			lists[ch] = append(lists[ch], m[seq])
		}
	}
	var quiet int64 // two seconds after the load's end
	for _, o := range ops {
		if o.Tag != "" && !o.Final {
			quiet = max(quiet, o.T1+2e9)
		}
	}
	pages, barriers, made, ended := map[*Op][]*entry{}, map[int][]barrier{}, 0, map[int]bool{}
	for _, o := range ops {
		if o.Kind == "feed" && o.Reply.K == '*' {
			ch := int(atoi(o.Cmds[0][2]))
			l := lists[ch]
			_, from := position(o.Cmds[0][3])
			_, to := position(o.Reply.A[0].S)
			if page := o.Reply.A[1].A; o.Cmds[0][3] == "OLDEST" && o.Final { // The feed may have been trimmed since.
				if from = to; len(page) > 0 {
					_, from = position(page[0].A[0].S)
					from--
				}
			}
			want := l[sort.Search(len(l), func(i int) bool { return l[i].seq > from }):sort.Search(len(l), func(i int) bool { return l[i].seq > to })]
			if pages[o] = want; !slices.EqualFunc(want, o.Reply.A[1].A, func(e *entry, r R) bool { return e.raw.A[0].S == r.A[0].S }) || len(want) > int(atoi(o.Cmds[0][5])) {
				bad("a feed page has a gap or repeat", o, fmt.Sprint("want ", len(want), " entries, got ", len(o.Reply.A[1].A)))
			}
			if counts["feed pages"]++; o.Reply.A[2].S == "0" && (o.Final || *mayFill && (o.Reply.A[0].S == "END" || o.T0 > quiet)) {
				ended[ch] = true
			}
			made = max(made, int(atoi(o.Reply.A[3].S)))
			if a := o.Reply.A[4].A; len(a) == 2 {
				if b := (barrier{from, int(atoi(a[0].S)), int(atoi(a[1].S))}); !slices.Contains(barriers[ch], b) {
					barriers[ch] = append(barriers[ch], b)
					counts["moves in the feed"]++
				}
			}
		}
	}

	// Each entry is the effect of one request, or of expiry.
	for ch := range made {
		if !ended[ch] {
			bad("a feed could not be read to its end", ch)
		}
	}
	for o := range pages { // Every reader must be told of every move that it passes.
		_, from := position(o.Cmds[0][3])
		_, to := position(o.Reply.A[0].S)
		for _, b := range barriers[int(atoi(o.Cmds[0][2]))] {
			if !(o.Final && o.Cmds[0][3] == "OLDEST") && from <= b.seq && b.seq < to && (from != b.seq || len(o.Reply.A[4].A) == 0) && (len(o.Reply.A[4].A) == 0 || atoi(o.Reply.A[4].A[1].S) != int64(b.number)) && len(pages[o]) > 0 && pages[o][len(pages[o])-1].seq > b.seq {
				bad("a feed page passes a move and does not say so", o, b)
			}
		}
	}
	all := merged(lists, barriers, made)
	causal(all, func(e *entry) (tags []string) {
		for _, c := range e.raw.A[3].A {
			tags = append(tags, tagOf(c.A[1].S))
		}
		for _, r := range e.raw.A[2].A {
			if g := groups[r.A[0].S]; g != nil && len(g.ops) > 0 {
				tags = append(tags, stageTag(g.ops[0], r.A[1].S))
			}
		}
		return
	})
	functions(ops, of)
	flags(ops)
	{
		for _, e := range all {
			if r, c := e.raw.A[2].A, e.raw.A[3].A; len(c) > 0 && c[0].A[1].S[0] == 'k' || len(c) == 0 && len(r) == 1 && strings.HasPrefix(r[0].A[0].S, sideID) {
				continue // The fault script's probes, and the transfers that receipts.py checks.
			}
			counts["feed entries"]++
			runs := map[string]*run{}
			at := func(tag string) *version {
				for _, v := range e.vers {
					if v.tag == tag {
						return v
					}
				}
				h := versions(tag)
				v := &version{e: e, tag: tag, n: len(h), st: h[len(h)-1].st}
				hist[tag], e.vers, runs[tag], chainOf[tag] = append(h, v), append(e.vers, v), &run{st: v.st, feed: true}, slotOf(tag)/2048
				return v
			}
			var g *group
			var xids []string
			reqs := e.raw.A[2].A
			for _, c := range e.raw.A[3].A {
				w := words(c)
				v := at(tagOf(w[1]))
				old := runs[v.tag].st[w[1]]
				if runs[v.tag].do(w).K == '-' {
					bad("a change does not apply", v)
				}
				v.st, v.keys, v.erase = runs[v.tag].st, append(v.keys, w[1]), v.erase || w[0] == "TAGERASE"
				var id int64
				switch {
				case w[0] == "SET" && strings.HasSuffix(w[1], "}c"):
					id = atoi(w[2]) - atoi(old.clone("").s)
				case w[0] == "XADD":
					if xids = append(xids, w[2]); old != nil && len(old.x) > 0 {
						var a, b, c, d int64
						fmt.Sscanf(old.x[len(old.x)-1].A[0].S+" "+w[2], "%d-%d %d-%d", &a, &b, &c, &d)
						if counts["stream IDs"]++; cmp.Or(cmp.Compare(a, c), cmp.Compare(b, d)) >= 0 {
							bad("a stream ID does not rise", v)
						}
					}
					fallthrough
				case w[0] == "SET" || w[0] == "HSET" || w[0] == "SADD" || w[0] == "ZADD":
					id = max(token(w[len(w)-1]), token(w[2]))
				case w[0] == "DEL" && old != nil && strings.HasSuffix(w[1], "}s") && len(e.raw.A[3].A) == 1 && len(reqs) == 0:
					for _, o := range slices.Concat(getdels[old.s], getdels[w[1]]) {
						if id == 0 && of[o].v == nil && o.Cmds[0][1] == w[1] && (!o.Reply.doubt() || o.T0/1e6 <= e.time+200) {
							id = -o.ID
						} else if id < 0 && byID[-id].Reply.doubt() && of[o].v == nil && o.T0/1e6 <= e.time+1 {
							id = -o.ID // the latest that was sent before
						}
					}
					if id = -id; id != 0 && byID[id].Reply.doubt() {
						of[byID[id]].applier = true // Which of those in doubt it was cannot be known.
					}
				}
				if o := byID[id]; o != nil && len(reqs) == 0 && (g == nil || strings.HasSuffix(w[1], "}m")) {
					g = of[o]
				}
			}
			if len(reqs) == 0 && len(e.vers) == 1 && e.vers[0].tag[0] == 'e' { // A settlement whose UUIDv7 has been forgotten.
				v := e.vers[0]
				for id, x := range groups {
					if x.endsUnnamed(id, e.time, goods(hist[v.tag][v.n-1].st), goods(v.st)) && x.take.tag == v.tag && (len(xids) == 0 || strings.Contains(e.raw.String(), id)) {
						reqs = []R{arr(bulk(id), bulk(map[bool]string{true: "DONE", false: "REFUSED"}[x.delivered]))}
					}
				}
			}
			if len(reqs) > 0 {
				name := reqs[0].A[0].S
				for _, c := range e.raw.A[3].A {
					if strings.HasSuffix(c.A[1].S, "}gifts") && strings.HasPrefix(name, "gift") {
						name += tagOf(c.A[1].S)
						counts["IDs that other tags share"]++
					}
				}
				if g = groups[name]; g == nil || len(g.ops) == 0 || len(reqs) > 1 {
					bad("the feed names a request that nobody sent", clip(e.raw.String()))
					continue
				}
				if g.ops[0].Cmds[0][0] == "TRANSFER" {
					transferEntry(g, e, reqs[0].A[1].S, at)
					continue
				}
			}
			want := map[string]State{}
			if g != nil {
				o := g.ops[0]
				v := at(o.Tag)
				if g.v != nil {
					bad("applied twice", o, g.v, v)
					continue
				}
				g.v, v.by, v.notBefore = v, g, o.T0
				if g.applier {
					v.notBefore = 0
				}
				m := &run{st: hist[o.Tag][v.n-1].st, t: e.time, xid: xids, post: v.st}
				v.reply, want[o.Tag] = m.op(o), m.st
				if len(reqs) > 0 && (reqs[0].A[1].S == "OK") != (v.reply.K != '-') {
					bad("the feed has the wrong outcome", o, v, v.reply)
				}
				if e.time < o.T0/1e6-2000 {
					bad("the chain's time is over 2 s behind", o, v)
				}
			} else {
				counts["expiry entries"]++
			}
			for _, v := range e.vers {
				w, ok := want[v.tag]
				if !ok {
					w = hist[v.tag][v.n-1].st
				}
				for _, k := range slices.Concat(slices.Collect(maps.Keys(w)), slices.Collect(maps.Keys(v.st))) {
					if !same(live(w[k], e.time), live(v.st[k], e.time)) {
						bad("an entry is not its request's effect", g.first(), v, k, "before "+clip(hist[v.tag][v.n-1].st[k].String()), "want "+clip(w[k].String()), "got "+clip(v.st[k].String()))
						break
					}
				}
			}
		}
	}
	for id, g := range groups {
		if g.endsUnnamed(id, g.lastStage()+5000, nil, nil) { // Its last entry has neither an ID nor a change, and so is not shown.
			fees += map[bool]int64{true: 1}[g.delivered && slices.Contains(g.ops[0].Cmds[0], "SPEND")]
			counts["transfers whose end the feed does not show"]++
			continue
		}
		if g.give != nil && g.take != nil {
			g.give.implies = append(g.give.implies, g.take) // Whoever has seen the goods arrive sees them gone from home.
		}
		for _, stage := range g.stages { // Whoever has seen the end sees every side with its goods.
			if g.settle != nil && stage != g.settle {
				g.settle.implies = append(g.settle.implies, stage)
			}
		}
		if g.take != nil && g.settle == nil || g.give != nil && g.take == nil {
			bad("a transfer did not end", g.first(), g.take, g.give)
		}
	}
	total := map[string]int64{}
	for i := range traders {
		h := versions("e" + itoa(i))
		for k, n := range goods(h[len(h)-1].st) {
			total[k] += n
		}
	}
	for k, n := range total {
		if k != "log" && n != cmp.Or(map[string]int64{"coins": 1000*traders - fees, "gem": 10 * traders}[k], 1) {
			bad("goods were made or lost", k, n)
		}
	}

	// Real time and connection order. Each op takes the earliest place that it can.
	type place struct {
		conn int64
		tag  string
	}
	lo, why, connLo, connWhy, ackedSeq := map[string]int{}, map[string]*Op{}, map[place]int{}, map[place]*Op{}, map[int]int{}
	var done seenHeap
	var raise func(v *version, o *Op)
	raise = func(v *version, o *Op) {
		if old := lo[v.tag]; v.n > old {
			lo[v.tag], why[v.tag], ackedSeq[v.e.chain] = v.n, o, max(ackedSeq[v.e.chain], v.e.seq)
			for _, x := range hist[v.tag][old+1 : v.n+1] {
				x.seenAt = o.T1
				for _, y := range x.implies {
					raise(y, o)
				}
			}
		}
	}
	placed, loAt := map[int64]int{}, map[int64]int{}
	var latest int64
	var latestOp *Op
	for _, o := range ops {
		for len(done) > 0 && done[0].o.T1 < o.T0 {
			s := heap.Pop(&done).(seen)
			raise(s.v, s.o)
		}
		if o.Kind == "feed" && o.Reply.K == '*' {
			if _, to := position(o.Reply.A[0].S); o.Reply.A[2].S == "0" && to < ackedSeq[int(atoi(o.Cmds[0][2]))] {
				bad("a last page lacks an acknowledged write", o)
			}
			for _, e := range pages[o] {
				for _, v := range e.vers {
					heap.Push(&done, seen{o, v})
				}
			}
		}
		w := o.Cmds[0]
		if o.Tag == "" || o.Reply.notDone() || *old && reads[w[0]] && strings.Contains(o.Reply.String(), "Function not found") {
			continue
		}
		h, p, g := versions(o.Tag), place{o.Conn, o.Tag}, of[o]
		from, because := lo[o.Tag], why[o.Tag]
		if connLo[p] > from && w[0] != "TRANSFER" {
			from, because = connLo[p], connWhy[p]
		}
		loAt[o.ID] = from
		context := []any{o, "must follow " + fmt.Sprint(because), "which is at " + h[from].String()}
		take := func(n int) {
			if placed[o.ID] = n; w[0] != "TRANSFER" {
				connLo[p], connWhy[p] = n, o
			}
			if n > 0 {
				heap.Push(&done, seen{o, h[n]})
			}
		}
		if g != nil && g.v != nil && g.v.n > from && w[0] != "OUTCOME" && !(o.Watch != "" && o.Reply.K == '_') {
			g.applier = true
		}
		if g != nil && g.take != nil && w[0] == "TRANSFER" && g.take.n > from {
			g.applier = true
		}
		if o.Reply.doubt() || w[0] == "WATCH" {
			continue
		}
		if w[0] == "OUTCOME" && o.Tag[0] != 'e' {
			if counts["checked OUTCOME of a TXN"]++; o.Reply.K == '_' {
				if g.v != nil && g.v.n <= from {
					bad("OUTCOME is nil for a TXN that has run", context...)
				}
				continue
			}
			o.Cmds = g.ops[0].Cmds
			w = o.Cmds[0]
		}
		for _, kind := range []string{"Z", "EVAL", "FCALL", "XREAD"} {
			if slices.ContainsFunc(o.Cmds, func(w W) bool {
				return slices.ContainsFunc(w, func(s string) bool { return strings.HasPrefix(s, kind) })
			}) {
				counts["checked with "+kind+"*"]++
			}
		}
		if o.Library != "" {
			counts["checked through "+o.Library]++
		}
		got := replyOf(o)
		switch {
		case w[0] == "TRANSFER" || w[0] == "OUTCOME":
			counts["checked "+w[0]]++
			switch s := o.Reply.S; {
			case o.Reply.K == '_' && w[0] == "OUTCOME":
				if v := cmp.Or(g.take, g.settle); v != nil && v.n <= from {
					bad("OUTCOME is nil for a transfer that has begun", context...)
				}
			case s == "PENDING" && (w[0] == "OUTCOME" || w[3] == "NOWAIT"):
				if g.take == nil || g.settle != nil && g.settle.n <= from {
					bad("PENDING is not true", append(context, g.take, g.settle)...)
				} else {
					take(max(from, g.take.n))
				}
			case g.settle == nil || s != g.outcome:
				bad("a transfer's reply is not its outcome", o, g.outcome, g.take, g.settle)
			default:
				take(max(from, g.settle.n))
			}
		case o.Watch != "" && o.Reply.K == '_':
			counts["EXECs aborted"]++
			if o.WatchOK && !slices.ContainsFunc(h[max(0, min(from, loAt[o.WatchRead])-300):min(len(h), from+3000)], func(v *version) bool {
				return slices.Contains(v.keys, o.Watch) && v.e.time <= o.T1/1e6+1 && v.e.time >= min(o.T0, o.WatchT)/1e6-1000
			}) {
				counts["EXECs aborted with no write to the key (a new head, a huge entry or a deadline excuses it)"]++
				if os.Getenv("SHOW_ABORTS") != "" {
					fmt.Println("ABORT on chain", chainOf[o.Tag], o.Watch, o)
				}
			}
		case w[0] == "TXN":
			if counts["checked TXN"]++; o != g.ops[0] {
				counts["checked TXN repeats"]++
			}
			if g.v == nil {
				bad("an answered TXN is not in the feed", o)
				continue
			}
			drawn(o, g.v)
			n, erased := max(from, g.v.n), len(h)
			if o.Tag[0] == 'g' && w[4] != "TAGERASE" {
				if i := slices.IndexFunc(h[g.v.n+1:], func(v *version) bool { return v.erase }); i >= 0 {
					erased = g.v.n + 1 + i
				}
			}
			if o.Reply.code() == "IDERASED" {
				if counts["checked IDERASED"]++; erased == len(h) || strings.Contains(o.Reply.S, "applied") != (g.v.reply.K != '-') {
					bad("IDERASED is not true", o, g.v)
					continue
				}
				n = max(n, erased)
			} else if !equal(got, g.v.reply) {
				bad("a TXN's reply is wrong", o, g.v, "want "+clip(g.v.reply.String()))
			} else if n >= erased {
				bad("a stored reply outlived its erasure", append(context, g.v, h[erased])...)
			}
			take(n)
		case g != nil && g.v != nil:
			if counts["checked "+map[bool]string{true: "EXEC", false: "plain writes"}[o.Kind == "exec"]]++; !equal(got, g.v.reply) {
				bad("a write's reply is wrong", o, g.v, "want "+clip(g.v.reply.String()))
			}
			drawn(o, g.v)
			take(max(from, g.v.n))
		default: // A read, or a write that changed nothing.
			var export State
			if w[0] == "TAGEXPORT" {
				m := &run{}
				for _, c := range o.Reply.A {
					m.do(words(c))
				}
				export = m.st
			}
			n, first := from, ""
			for ; n < len(h) && h[n].notBefore <= o.T1; n++ {
				if w[0] == "TAGEXPORT" {
					if maps.EqualFunc(export, h[n].st, same) {
						break
					}
					continue
				}
				m := &run{st: h[n].st}
				r := m.op(o)
				if !m.own && equal(r, got) {
					break
				} else if n == from {
					first = clip(r.String())
				}
			}
			if w[0] == "XREAD" && o.Reply.K == '_' && (n == len(h) || h[n].notBefore > o.T1) && cameInWait(o, h[from]) {
				bad("XREAD gave nil though a line came before its timeout", append(context, "where the reply is "+first)...)
				continue
			} else if n == len(h) || h[n].notBefore > o.T1 {
				bad(map[bool]string{true: "a read is stale or wrong", false: "a write is lost, or its no-op reply is stale"}[g == nil], append(context, "where the reply is "+first)...)
				continue
			}
			counts["checked "+map[bool]string{true: "reads", false: "no-op writes"}[g == nil]]++
			if (o.Tag[0] == 'b' || o.Tag[0] == 'm') && g == nil {
				counts["checked reads of large tags"]++
			}
			if v := h[n].st[w[1]]; v != nil && v.dl != 0 && o.Kind == "cmd" && o.Reply.K == '$' && o.T0/1e6-v.dl > latest {
				latest, latestOp = o.T0/1e6-v.dl, o
			}
			if v := h[n].st[w[1]]; g != nil && w[0] == "SET" && v != nil && v.dl != 0 && o.T0/1e6-v.dl > 300 && slices.Contains(w, "NX") &&
				!slices.ContainsFunc(h[n+1:min(len(h), n+5000)], func(x *version) bool {
					return x.notBefore <= o.T1 && x.e.time <= o.T1/1e6 && live(x.st[w[1]], o.T0/1e6-300) != nil
				}) {
				bad("a write saw a key that was due", o, h[n])
			}
			take(n)
		}
	}
	for _, g := range groups {
		if v := cmp.Or(g.v, g.take); v != nil && !g.applier {
			o := g.ops[0]
			bad("applied though refused, or out of order", o, v, fmt.Sprint(len(g.ops), " attempts; must follow #", loAt[o.ID]))
		}
		if len(g.ops) > 0 && g.ops[0].Reply.doubt() {
			counts[map[bool]string{true: "in doubt, applied", false: "in doubt, not applied"}[g.v != nil || g.take != nil]]++
		}
		if g.v != nil && g.ops[0].Watch != "" {
			o := g.ops[0]
			h := hist[o.Tag]
			if counts["checked guarded EXECs"]++; !o.WatchOK {
				bad("an EXEC ran after a WATCH that failed", o)
			}
			r := byID[o.WatchRead]
			if r == nil {
				continue
			}
			if answered(r) && !equal((&run{st: h[g.v.n-1].st}).op(r), replyOf(r)) {
				bad("an EXEC ran though its watched key had changed", r, o, g.v)
			}
			if v := h[g.v.n-1].st[o.Watch]; !same(v, live(v, g.v.e.time)) && same(v, live(v, o.WatchT/1e6+50)) {
				bad("an EXEC ran though its watched key had expired", r, o, g.v)
			}
			for _, v := range h[min(loAt[r.ID]+1, g.v.n):g.v.n] {
				if v.notBefore > o.WatchT && slices.Contains(v.keys, o.Watch) {
					bad("an EXEC ran though its watched key was written", r, o, v, g.v)
				}
			}
		}
	}
	feeOf = func(id string) int64 {
		return map[bool]int64{true: 1}[slices.Contains(groups[id].ops[0].Cmds[0], "SPEND")]
	}
	sizes(ops, all)
	printedFeed(dir, all, quiet)
	exports(dir)
	fmt.Println("latest read of a due key:", latest, "ms", latestOp)
	timing(ops, chainOf)
	for _, k := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("COUNT %s: %d\n", k, counts[k])
	}
	if counts["checked reads"] == 0 || counts["checked TXN"] == 0 {
		bad("the record has no answered read, or no answered TXN")
	}
	fmt.Println("VERDICT", len(ops), "ops;", broken)
	return broken
}

func (g *group) first() any {
	if g == nil || len(g.ops) == 0 {
		return "no request"
	}
	return g.ops[0]
}

// cameInWait says whether the line that an XREAD missed is of about the time of its wait, and not older.
func cameInWait(o *Op, v *version) bool {
	r := (&run{st: v.st}).op(o)
	return r.K == '*' && atoi(strings.Split(r.A[1].A[0].A[0].S, "-")[0]) > o.T0/1e6-atoi(o.Cmds[0][4])-1000
}

func goods(st State) map[string]int64 {
	m := map[string]int64{}
	for k, v := range st {
		switch v.kind {
		case "string":
			m["coins"] += atoi(v.s)
		case "hash":
			for f, n := range v.m {
				m[f] += map[bool]int64{true: atoi(n), false: 1}[f == "gem"]
			}
		case "set":
			for i := range v.m {
				m[i]++
			}
		case "stream":
			m["log"] += int64(len(v.x))
		}
		if strings.Contains(k, "unclaimed") {
			bad("goods went unclaimed for no reason", k)
		}
	}
	return m
}

type seen struct {
	o *Op
	v *version
}
type seenHeap []seen

func (h seenHeap) Len() int           { return len(h) }
func (h seenHeap) Less(i, j int) bool { return h[i].o.T1 < h[j].o.T1 }
func (h seenHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *seenHeap) Push(x any)        { *h = append(*h, x.(seen)) }
func (h *seenHeap) Pop() any          { x := (*h)[len(*h)-1]; *h = (*h)[:len(*h)-1]; return x }
