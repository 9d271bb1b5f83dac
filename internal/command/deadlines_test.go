package command

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// Random deadlines lie whole eras from the start of the test, so that the moments by which
// Redis's clock differs from the db's change no outcome. No relative one can tie with an absolute one.
const eraSeconds = 100_000

var testStart = time.Now().Unix()

func isFieldExpiry(name string) bool {
	return strings.HasPrefix(name, "h") && (strings.Contains(name, "expire") || strings.HasSuffix(name, "ttl") || name == "hpersist")
}

func (r *redis) knows(t fatal, name string) bool {
	return r.do(t, "COMMAND", "INFO", name).items[0].marker == '*'
}

// drawDeadline gives a command that takes a deadline its last words, and leaves any other alone.
func drawDeadline(t *rapid.T, name string, words []string) []string {
	pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(t, "word") }
	drawTime := func(milliseconds, absolute bool) string {
		n := eraSeconds * rapid.Int64Range(1, 3).Draw(t, "eras")
		if absolute {
			n = testStart + 10*n
		}
		if milliseconds {
			n *= 1000
		}
		good := strconv.FormatInt(n, 10)
		return pick(good, good, good, good, "0", "-1", "x", map[bool]string{true: "1", false: good}[absolute], "-9223372036854775808")
	}
	drawOptions := func(others ...string) (options []string) {
		for range rapid.IntRange(0, 3).Draw(t, "options") {
			option := pick(append(others, "EX", "px", "EXAT", "PXAT", "what")...)
			options = append(options, option)
			if form, ok := optionForm([]byte(option)); ok {
				options = append(options, drawTime(form.unit == 1, !form.relative))
			}
		}
		return options
	}
	switch base := strings.TrimPrefix(name, "h"); {
	case name == "set":
		words = append(words[:3], drawOptions("NX", "xx", "GET", "get", "KEEPTTL")...)
	case name == "getex":
		words = append(words[:2], drawOptions("PERSIST")...)
	case strings.HasSuffix(name, "setex"):
		words[2] = drawTime(name == "psetex", false)
	case strings.HasSuffix(base, "expire"), strings.HasSuffix(base, "expireat"):
		provisos, absolute := []string{"NX", "xx", "what"}, strings.HasSuffix(base, "at")
		if absolute {
			provisos = append(provisos, "GT", "lt")
		}
		words = append(words[:2], drawTime(base[0] == 'p', absolute))
		words = append(words, rapid.SliceOfN(rapid.SampledFrom(provisos), 0, 2).Draw(t, "provisos")...)
	case isFieldExpiry(name):
		words = words[:2]
	}
	if isFieldExpiry(name) {
		words = append(words, "FIELDS", pick("2", "2", "2", "0", "3"), pick(someFields...), pick(someFields...))
	}
	return words
}

// roundTime turns a reply that is a time into a count of eras.
func roundTime(command string, r reply) reply {
	base := strings.TrimPrefix(command, "h")
	if !strings.HasSuffix(base, "ttl") && !strings.HasSuffix(base, "expiretime") {
		return r
	}
	for i := range r.items {
		r.items[i] = roundTime(command, r.items[i])
	}
	if n, _ := strconv.ParseInt(r.text, 10, 64); r.marker == ':' && n > 0 {
		if base[0] == 'p' {
			n /= 1000
		}
		if strings.HasSuffix(base, "time") {
			n -= testStart
		}
		r.text = fmt.Sprint((n+eraSeconds/2)/eraSeconds, " eras")
	}
	return r
}

func (d *db) expire(from Alarm, most int) (next Alarm) {
	d.effects, next = Expire(d.state, d.now, from, most)
	d.state.Apply(d.effects)
	return next
}

func describeDeadline(op kv.Op) string {
	text, rest := map[byte]string{'a': " alarm", fieldQueue: " queue", fieldDeadline: " deadline"}[op.Field[0]], op.Field[1:]
	if op.Field[0] == fieldQueue {
		text, rest = fmt.Sprint(text, " ", parseTime(rest)), rest[timeLen:]
	}
	if len(rest) > 0 {
		text += fmt.Sprintf(" [%s]", rest[memberPrefixLen:])
	}
	if len(op.Value) > 0 {
		text += fmt.Sprint(" = ", parseTime(op.Value))
	}
	return text
}

// checkDeadlines fails unless each deadline has something to end and an alarm to ring for it, and nothing is left over.
func (d *db) checkDeadlines() {
	d.t.Helper()
	listed, wanted := map[string]bool{}, map[string]bool{}
	for op := range d.state.Dump().Ops() {
		switch row := fmt.Sprintf("%q %q", op.Key, op.Field); {
		case op.Key[0] == kv.SpaceExpiry, op.Key[0] == kv.SpaceData && len(op.Field) > 0 && op.Field[0] == fieldQueue:
			listed[row] = true
		case op.Key[0] != kv.SpaceData || len(op.Field) == 0 || op.Field[0] > fieldDeadline:
		case !parseHeader(d.state.Get(op.Key, nil)).timed:
			d.t.Fatalf("%s is in a key that is not timed", row)
		case bytes.Equal(op.Field, alarmField):
			wanted[fmt.Sprintf("%q %q", scheduleKey, []byte(newAlarm(parseTime(op.Value), op.Key)))] = true
		default:
			member := op.Field[1:]
			alarm, set := d.state.Get(op.Key, alarmField)
			if _, exists := d.state.Get(op.Key, member); !exists || !set || parseTime(alarm) > parseTime(op.Value) {
				d.t.Fatalf("%s ends nothing, or has no alarm in time", row)
			}
			if len(member) > 0 {
				wanted[fmt.Sprintf("%q %q", op.Key, queueField(parseTime(op.Value), member))] = true
			}
		}
	}
	if !maps.Equal(listed, wanted) {
		d.t.Fatalf("listed are %v\nwant %v", listed, wanted)
	}
}

// shown is all that reads show of the keys.
func (d *db) shown() (text string) {
	for _, key := range someKeys {
		fields := slices.Concat([]string{"HPEXPIRETIME", key, "FIELDS", strconv.Itoa(len(someFields))}, someFields)
		text += fmt.Sprintln(d.do("GET", key), d.do("HGETALL", key), d.do("SMEMBERS", key), d.do("PEXPIRETIME", key), d.do(fields...))
	}
	return text
}

// deleteByHand deletes what is past its deadline, through commands alone.
func (d *db) deleteByHand() {
	passed := func(r reply) bool {
		at, _ := strconv.ParseInt(r.text, 10, 64)
		return 0 <= at && at <= int64(d.now)
	}
	for _, key := range someKeys {
		if passed(d.do("PEXPIRETIME", key)) {
			d.do("DEL", key)
		}
		for _, field := range someFields {
			if r := d.do("HPEXPIRETIME", key, "FIELDS", "1", field); !r.failed() && passed(r.items[0]) {
				d.do("HDEL", key, field)
			}
		}
	}
}

// However far behind the head is, a write sees what it would if everything were deleted on the dot.
func TestExpiryIsDeletionOnTime(t *testing.T) {
	writes := slices.DeleteFunc(slices.Clone(specs), func(s spec) bool { return !s.write || s.wholeTag || s.name == "spop" || s.name == "xadd" })
	rapid.Check(t, func(t *rapid.T) {
		lazy, exact := newDB(t), newDB(t)
		lazy.overdue, exact.now = true, lazy.now
		for range 100 {
			key, field := rapid.SampledFrom(someKeys).Draw(t, "key"), rapid.SampledFrom(someFields).Draw(t, "field")
			eras := eraSeconds * rapid.IntRange(1, 3).Draw(t, "eras")
			words := drawCommand(t, rapid.SampledFrom(writes).Draw(t, "command"))
			switch rapid.IntRange(0, 9).Draw(t, "event") {
			case 0:
				lazy.now += kv.Timestamp(1000 * eras)
				exact.now = lazy.now
				exact.deleteByHand()
			case 1:
				lazy.expire(FirstAlarm(), rapid.IntRange(1, 3).Draw(t, "most"))
			case 2, 3:
				words = []string{"HSET", key, field, "1"}
			case 4, 5:
				words = []string{"HEXPIRE", key, strconv.Itoa(eras), "FIELDS", "1", field}
			}
			if got, want := lazy.do(words...), exact.do(words...); got.String() != want.String() {
				t.Fatalf("%q: got %v, want %v", words, got, want)
			}
			lazy.checkCounts()
		}
		for next := FirstAlarm(); next != nil && next.Time() <= lazy.now; {
			next = lazy.expire(next, rapid.IntRange(1, 3).Draw(t, "most"))
		}
		if lazy.checkCounts(); lazy.shown() != exact.shown() {
			t.Fatalf("left are\n%s\nwant\n%s", lazy.shown(), exact.shown())
		}
	})
}
