package command

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

var refusedInRun = regexp.MustCompile("NOPERM|ACL failure in script|not allowed from script")

// judge reports whether the words are a request, and whether the user's rules refuse it before or while it runs.
func judge(user *acl.User, words []string) (parses, refused bool) {
	var r Request
	args := toArgs(words...)
	if r.Parse(args) != nil {
		return false, false
	}
	r.SetUser(user)
	if r.Permit(args) != nil {
		return true, true
	}
	_, reply := r.Execute(kv.NewMemory(), kv.Turn{Time: 1000, Format: format.Known.Newest, Chains: 1}, RESP2, nil)
	return true, refusedInRun.Match(reply)
}

func TestWhatIsRefusedAloneIsRefusedInEveryCarrier(t *testing.T) {
	counted := func(head string, step []string) []string {
		return slices.Concat(strings.Fields(head), []string{fmt.Sprint(len(step))}, step)
	}
	required := func(words []string) []string { return append([]string{"REQUIRE", "EQ", "1"}, words...) }
	scripted := func(words []string) []string {
		return append([]string{"EVAL", "return redis.call(unpack(ARGV))", "1", "{k}own"}, words...)
	}
	const txn, transfer = "TXN {k}own id", "TRANSFER {k}own id 4 GIVE {k}own {far}own 1"
	carriers := []struct {
		name, stepOf string
		wrap         func([]string) []string
	}{
		{"TXN", "txn", func(w []string) []string { return counted(txn, w) }},
		{"FCALL txn", "txn", func(w []string) []string { return counted("FCALL txn 1 {k}own id", w) }},
		{"REQUIRE in TXN", "txn", func(w []string) []string { return counted(txn+" 2 DEL {k}own", required(w)) }},
		{"TRANSFER", "transfer", func(w []string) []string { return counted(transfer, w) }},
		{"REQUIRE in TRANSFER", "transfer", func(w []string) []string { return counted(transfer, required(w)) }},
		{"script", "", scripted},
		{"script in TXN", "txn", func(w []string) []string { return counted(txn, scripted(w)) }},
	}
	examples := []string{"xadd {k}0 * n 1", "set {k}0 1 get"}
	for _, s := range specs {
		examples = append(examples, exampleOf(s))
	}
	writes, _ := acl.InCategory("write")
	writes = slices.DeleteFunc(writes, func(name string) bool {
		return name == "txn" || name == "transfer" || strings.HasPrefix(name, "function|")
	})

	random := rand.New(rand.NewPCG(1, 2))
	oneOf := func(list ...string) string { return list[random.IntN(len(list))] }
	passed, stopped := map[string]int{}, map[string]int{}
	for range 150 {
		keys, grants := "~{k}own* ~{far}own*", []string{"+txn", "+transfer", "+eval", "+fcall"}
		for _, pattern := range []string{"{k}0*", "{k}[1-9]*"} {
			keys += " " + oneOf("~", "~", "%R~", "%W~", "~other") + pattern
		}
		for range random.IntN(4) {
			name := oneOf(oneOf(writes...), oneOf("get", "exists", "set", "xadd", "spend"))
			grants = append(grants, oneOf("+", "+", "-")+oneOf(name, name, "txn|"+name, "transfer|"+name, "@all", "@"+oneOf(acl.Categories...)))
		}
		user, err := acl.Limited("u", keys+" "+strings.Join(grants, " "))
		withEveryCommand, _ := acl.Limited("u", keys+" +@all")
		if err != nil {
			t.Fatal(err)
		}
		onlyCarriers := !slices.ContainsFunc(writes, func(name string) bool { return user.Permit("", name) == nil })
		for _, example := range examples {
			words := strings.Fields(example)
			parses, alone := judge(user, words)
			if !parses {
				continue
			}
			_, forItsKeys := judge(withEveryCommand, words)
			for _, c := range carriers {
				parses, carried := judge(user, c.wrap(words))
				granted := slices.Contains(grants, "+"+c.stepOf+"|"+words[0])
				excepted := c.stepOf != "" && onlyCarriers && words[0] != "tagerase" &&
					(strings.HasPrefix(c.name, "REQUIRE") || slices.Contains(writes, words[0]))
				switch {
				case !parses:
				case carried:
					stopped[c.name]++
				case forItsKeys || alone && !granted && !excepted:
					t.Fatalf("%v: %s is refused alone, and not in a %s", user, example, c.name)
				default:
					passed[c.name]++
				}
			}
		}
	}
	for _, c := range carriers {
		if passed[c.name] == 0 || stopped[c.name] == 0 {
			t.Errorf("a %s was allowed %d times, and refused %d times", c.name, passed[c.name], stopped[c.name])
		}
	}
}
