package command

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/lab/redistest"
)

// redis is a connection to a real redis-server.
type redis struct {
	conn net.Conn
	in   *bufio.Reader
}

func startRedis(t *testing.T) *redis {
	conn := redistest.Start(t)()
	return &redis{conn, bufio.NewReader(conn)}
}

func (r *redis) do(t fatal, words ...string) reply {
	request := AppendArray(nil, len(words))
	for _, word := range words {
		request = AppendBulk(request, word)
	}
	if _, err := r.conn.Write(request); err != nil {
		t.Fatalf("%v", err)
	}
	answer, err := readReply(r.in)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return answer
}

// complete follows a scan's cursor to its end, since Redis may end a page anywhere.
func (r *redis) complete(t fatal, words ...string) reply {
	whole := r.do(t, words...)
	cursorAt := map[string]int{"scan": 1, "hscan": 2, "sscan": 2, "zscan": 2}[strings.ToLower(words[0])]
	for cursorAt > 0 && !whole.failed() && whole.items[0].text != "0" {
		page := r.do(t, slices.Replace(slices.Clone(words), cursorAt, cursorAt+1, whole.items[0].text)...)
		whole.items[0] = page.items[0]
		whole.items[1].items = append(whole.items[1].items, page.items[1].items...)
	}
	return whole
}

// canonical sorts the replies whose order Redis leaves open.
func canonical(command string, r reply) string {
	r = roundTime(command, r)
	width := map[string]int{"hgetall": 2, "hscan": 2, "zscan": 2, "hkeys": 1, "hvals": 1, "smembers": 1, "sscan": 1, "scan": 1, "sunion": 1, "sinter": 1, "sdiff": 1}[command]
	if command == "spop" || command == "srandmember" || command == "hrandfield" || command == "zrandmember" {
		return outline(r)
	} else if width == 0 || r.failed() {
		return r.String()
	}
	var cursor string
	if strings.HasSuffix(command, "scan") {
		cursor, r = r.items[0].String(), r.items[1]
	}
	var members []string
	for member := range slices.Chunk(r.items, width) {
		members = append(members, fmt.Sprint(member))
	}
	slices.Sort(members)
	return fmt.Sprintf("%s %c%v", cursor, r.marker, members)
}

func popped(r reply) (names []string) {
	for _, item := range append(r.items, r) {
		if item.marker == '$' {
			names = append(names, item.text)
		}
	}
	return names
}

// outline leaves out which members a reply has picked. TestPicksAreFair looks at those.
func outline(r reply) string {
	if r.marker == '$' || r.marker == ',' {
		return string(r.marker)
	}
	text := string(r.marker) + r.text
	for _, item := range r.items {
		text += " " + outline(item)
	}
	return text
}

// ordersNamesOtherwise reports whether the command takes a range of names from a sorted set that has several scores.
func (d *db) ordersNamesOtherwise(words []string) bool {
	command := strings.ToLower(words[0])
	if !strings.Contains(command, "lex") && !slices.Contains(words, "BYLEX") {
		return false
	}
	key := words[1]
	if command == "zrangestore" {
		key = words[2]
	}
	end := func(rank string) string {
		text := d.do("ZRANGE", key, rank, rank, "WITHSCORES").String()
		return text[strings.LastIndex(text, " ")+1:]
	}
	return end("0") != end("-1")
}

// withScoresRewritten drops the sign of a zero, which Picket does not keep. Before 7.2, Redis also wrote 17 digits of every score.
func withScoresRewritten(r reply, before72 bool) reply {
	if score, err := strconv.ParseFloat(r.text, 64); err == nil && (r.marker == '$' || r.marker == ',') && (r.text == "-0" || before72) {
		r.text = string(appendScore(nil, score))
	}
	for i := range r.items {
		r.items[i] = withScoresRewritten(r.items[i], before72)
	}
	return r
}

// TestAgainstRedis runs on whatever redis-server is installed. docs/use/commands.md says what 7.0 cannot check.
func TestAgainstRedis(t *testing.T) {
	server := startRedis(t)
	before72 := !server.knows(t, "waitaof")
	compare := func(d *db, words ...string) {
		command := strings.ToLower(words[0])
		if command[0] == 'z' && (d.ordersNamesOtherwise(words) || before72 && strings.HasSuffix(command, "rank") && len(words) > 3 && command[1:4] != "rem") {
			return // Redis leaves the first open, and 7.2 added WITHSCORE.
		}
		ours, theirs := d.do(words...), server.complete(d.t, words...)
		if command[0] == 'z' {
			theirs = withScoresRewritten(theirs, before72)
		}
		if ours.text == errLCSTooLarge.Error() { // INCRBYFLOAT can make a string of 5,000 digits.
			return
		}
		if command == "spop" && !theirs.failed() { // Redis must lose the members that we chose, and not its own.
			server.do(d.t, append([]string{"SADD", words[1]}, popped(theirs)...)...)
			server.do(d.t, append([]string{"SREM", words[1]}, popped(ours)...)...)
		}
		got, want := canonical(command, ours), canonical(command, theirs)
		if got != want {
			d.t.Fatalf("%q\n  got: %s\nRedis: %s", words, got, want)
		}
	}
	// Before 7.4, Redis has no deadlines for fields, and the conditional commands are newer still.
	lacks := func(s spec) bool {
		isNew := isFieldExpiry(s.name) || slices.ContainsFunc(conditionalSpecs, func(c spec) bool { return c.name == s.name })
		return isNew && !server.knows(t, s.name)
	}
	known := map[string]bool{}
	for _, s := range specs {
		known[s.name] = !lacks(s)
	}
	unknown := func(s spec) bool { return !known[s.name] }
	fresh := func(t *rapid.T) *db {
		d := newDB(t)
		d.protocol = rapid.SampledFrom([]Protocol{RESP2, RESP3}).Draw(t, "protocol")
		server.do(t, "HELLO", strconv.Itoa(int(d.protocol)))
		server.do(t, "FLUSHALL")
		return d
	}

	checkCommands(t, unknown, func(t *rapid.T, specs *rapid.Generator[spec]) {
		d := fresh(t)
		for range 150 {
			compare(d, drawCommand(t, specs.Draw(t, "command"))...)
			compare(d, "TTL", rapid.SampledFrom(someKeys).Draw(t, "key"))
		}
		d.checkCounts()
		compare(d, append([]string{"EXISTS"}, someKeys...)...) // Redis counts a key that has expired until it is looked up.
		compare(d, "DBSIZE")
		compare(d, "SCAN", "0", "COUNT", "1000", "TYPE", rapid.SampledFrom([]string{"string", "HASH", "set", "stream", "zset"}).Draw(t, "type"))
		compare(d, "NOPE", "a\nb", strings.Repeat("x", 200), "c")
	})

	t.Run("patterns", rapid.MakeCheck(func(t *rapid.T) {
		d := fresh(t)
		compare(d, append([]string{"SADD", "s", "a", "b", "ab"}, rapid.SliceOfN(somePatterns, 20, 40).Draw(t, "members")...)...)
		for range 30 {
			compare(d, "SSCAN", "s", "0", "COUNT", "1000", "MATCH", somePatterns.Draw(t, "pattern"))
		}
	}))

	t.Run("table", func(t *testing.T) {
		for _, info := range Table() {
			if s := lookup([]byte(info.Name)); s == nil || s.names == byFunction || s.wholeTag || lacks(*s) {
				continue // TXN, FCALL and the commands on a tag are ours.
			} else if strings.Contains(s.args, "n") || info.Name == "object" || info.Name == "memory" {
				continue // Redis has clients ask COMMAND GETKEYS. We name the first key, which is enough to route by.
			} else if before72 && (info.Name == "zrank" || info.Name == "zrevrank") {
				continue
			}
			want := server.do(t, "COMMAND", "INFO", info.Name).items[0].items
			got := fmt.Sprintf("[:%d +%s :%d :%d :%d]", info.Arity, info.Flags[0], info.FirstKey, info.LastKey, info.Step)
			if want := fmt.Sprint([]reply{want[1], want[2].items[0], want[3], want[4], want[5]}); got != want {
				t.Errorf("%s: got %s, Redis has %s", info.Name, got, want)
			}
		}
	})
}
