package command

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// scriptOf returns a script that runs the commands, and returns the last one's reply. It declares one key of their tag, or all.
func scriptOf(name, ending string, keys []string, commands ...[]string) []string {
	const run = `local reply, at = nil, 1
		while ARGV[at] do reply, at = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at])), at + ARGV[at] + 1 end `
	return slices.Concat([]string{name, run + ending, strconv.Itoa(len(keys))}, keys, txnOf("", commands...)[3:])
}

// asInLua rounds a reply's integers to what a float can hold.
func asInLua(r reply) reply {
	if n, err := strconv.ParseInt(r.text, 10, 64); r.marker == ':' && err == nil && max(n, -n-1) >= 1<<53 {
		r.text = "large"
	} else if r.marker == '_' {
		r.text = ""
	}
	for i := range r.items {
		r.items[i] = asInLua(r.items[i])
	}
	return r
}

// The commands themselves are compared with Redis elsewhere.
func TestACommandIsTheSameInAScriptAndAsAStep(t *testing.T) {
	checkCommands(t, picksAtRandom, func(t *rapid.T, specs *rapid.Generator[spec]) {
		plain, scripted, stepped := newDB(t), newDB(t), newDB(t)
		scripted.now, stepped.now = plain.now, plain.now
		for id := range 100 {
			s := specs.Draw(t, "command")
			words := drawCommand(t, s)
			if !slices.ContainsFunc(someKeys, func(key string) bool { return slices.Contains(words, key) }) || plain.request.Parse(toArgs(words...)) != nil {
				continue
			}
			want, name, keys := asInLua(plain.do(words...)), "EVAL", []string{"{t}"}
			if !s.write {
				name, keys = "EVAL_RO", nil
				for _, key := range plain.request.Keys() {
					keys = append(keys, string(key[keyPrefixLen:]))
				}
			}
			if got := asInLua(scripted.do(scriptOf(name, "return reply", keys, words)...)); got.String() != want.String() || !bytes.Equal(scripted.effects, plain.effects) {
				t.Fatalf("%q in a script: got %s, want %s; effects %q, want %q", words, got, want, scripted.effects, plain.effects)
			}
			got := asInLua(stepped.do(txnOf(strconv.Itoa(id), words)...))
			if got.text = strings.TrimSuffix(got.text, " (TXN step 1)"); !got.failed() {
				got = got.items[0]
			}
			if got.String() != want.String() {
				t.Fatalf("%q as a step: got %s, want %s", words, got, want)
			}
		}
		scripted.checkCounts()
	})
}

// FuzzScripts is FuzzRequests with the commands inside scripts, which stand alone or in a TXN or an EXEC.
func FuzzScripts(f *testing.F) {
	for seed := range uint64(len(specs)) {
		f.Add(seed, []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, choices []byte) {
		z := &fuzzer{db: newDB(t), choices: choices, random: rand.New(rand.NewPCG(seed, 0)), favourite: &specs[seed%uint64(len(specs))]}
		z.state, z.now = furnished(t), fuzzEpoch
		command := func() []string {
			s, words := z.command()
			// A random pick makes many seeks, and kv.Memory sorts the collection for each. Repeated in scripts, that takes it minutes.
			if strings.Contains(s.name, "rand") || s.name == "spop" {
				return []string{"TYPE", words[1]}
			}
			return words
		}
		script := func() []string {
			ending, keys := z.word("return reply|return reply|return {reply, KEYS}|error(reply)"), []string{z.word("k"), z.word("k")}
			return scriptOf(z.word("EVAL|EVAL|EVAL_RO"), ending, keys, z.several(command, 200)...)
		}
		for range 10 {
			z.now++
			for _, words := range [][]string{script(), txnOf(z.id(), script(), command()), execOf(nil, script(), txnOf(z.id(), script()))} {
				if z.request.Parse(toArgs(words...)) == nil && bytes.Contains(z.run(&z.request, words), []byte("interpreter failed")) {
					t.Fatalf("%.50q: the interpreter has panicked", words)
				}
			}
		}
		z.checkCounts()
	})
}
