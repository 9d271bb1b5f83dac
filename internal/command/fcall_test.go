package command

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// oneLibrary is the source of the functions "write" and "read".
type oneLibrary string

func (l oneLibrary) Find(name []byte) ([]byte, bool, error) {
	if l == "" || !Is(name, "write") && !Is(name, "read") {
		return nil, false, errors.New("ERR Function not found")
	}
	return []byte(l), Is(name, "write"), nil
}

// runner has functions that do what a script from scriptOf does.
var runner = oneLibrary("#!lua name=runner\nlocal function run(KEYS, ARGV) " + scriptOf("", "return reply", nil)[1] +
	" end redis.register_function('write', run) redis.register_function('read', run)")

func fcallOf(name, function string, keys []string, commands ...[]string) []string {
	return append([]string{name, function}, scriptOf("", "", keys, commands...)[2:]...)
}

func TestAFunctionIsTheSameAsItsScript(t *testing.T) {
	checkCommands(t, picksAtRandom, func(t *rapid.T, specs *rapid.Generator[spec]) {
		scripted, called := newDB(t), newDB(t)
		called.now, called.library = scripted.now, runner
		for id := range 24 {
			wrap := func(words []string) []string {
				txn := txnOf(strconv.Itoa(id), words, []string{"EXISTS", someKeys[0]}, words)
				return [][]string{words, txn, slices.Concat([]string{"FCALL", "txn", "1"}, txn[1:]), execOf(nil, words, txn)}[id%4]
			}
			words := drawCommand(t, specs.Draw(t, "command"))
			want := scripted.do(wrap(scriptOf("EVAL", "return reply", someKeys, words))...)
			got := called.do(wrap(fcallOf("FCALL", "write", someKeys, words))...)
			if got.String() != want.String() || !bytes.Equal(space(called.state, kv.SpaceData), space(scripted.state, kv.SpaceData)) {
				t.Fatalf("%q in a function: got %s, want %s, and the same state", words, got, want)
			}
		}
	})
}

// FuzzFunctions binds calls, good and bad, wherever they may stand.
func FuzzFunctions(f *testing.F) {
	for seed := range uint64(32) {
		f.Add(seed, []byte{})
	}
	f.Fuzz(func(t *testing.T, seed uint64, choices []byte) {
		z := &fuzzer{db: newDB(t), choices: choices, random: rand.New(rand.NewPCG(seed, 0))}
		z.library = runner
		call := func() []string {
			words := fcallOf(z.word("FCALL|FCALL|FCALL_RO|picket.fcall"), z.word("write|write|read|txn|"), someKeys[:1], []string{z.word("INCR|GET|FCALL"), someKeys[0]})
			return words[:min(len(words), 1+z.below(40))]
		}
		for range 20 {
			z.do(call()...)
			z.do(txnOf(z.id(), call(), call())...)
			z.do(execOf([]string{someKeys[0], "0"}[:2*z.below(2)], call(), txnOf(z.id(), call()))...)
		}
		z.checkCounts()
	})
}

// Its name would otherwise be run as a script.
func TestAnUnboundCallIsRefusedOnEveryPath(t *testing.T) {
	var r Request
	state := kv.NewMemory()
	if err := r.Parse(toArgs("FCALL_RO", "return 1", "0")); err != nil {
		t.Fatal(err)
	}
	_, executed := r.Execute(state, kv.Turn{}, RESP2, nil)
	for i, got := range [][]byte{executed, r.Read(state, nil, RESP2, nil), r.ReadIn(new(Scratch), state, nil, RESP2, nil)} {
		if !bytes.HasPrefix(got, []byte("-UNAVAILABLE")) || r.PutOff() != ErrUnbound {
			t.Errorf("path %d: got %q, put off by %v", i, got, r.PutOff())
		}
	}
}

func TestTheCatalogIsSwappedByItsVersionAndIsNoRequest(t *testing.T) {
	d, first := newDB(t), strings.Repeat("a", 100)
	if got := d.do(SetCatalogName, "", first); got.text != "OK" || len(requestsIn(d.effects)) > 0 {
		t.Errorf("got %s, and the feed would show %q", got, requestsIn(d.effects))
	}
	d.checkCounts()
	if d.do(SetCatalogName, "", first+"b"); d.effects != nil {
		t.Error("an old version has replaced the catalog")
	}
	if got := d.do(GetCatalogName, ""); len(got.items) != 1 || got.items[0].text != first {
		t.Errorf("an old version got %s", got)
	}
	if got := d.do(GetCatalogName, string(CatalogVersion([]byte(first)))); got.marker != '*' || len(got.items) > 0 {
		t.Errorf("the current version got %s", got)
	}
}

func TestARepeatGetsItsFirstReplyAfterItsLibraryHasOutgrownTheRequest(t *testing.T) {
	d := newDB(t)
	d.library = runner
	steps := slices.Repeat([][]string{fcallOf("FCALL", "write", someKeys[:1], []string{"INCR", someKeys[0]})}, 20)
	first := d.do(txnOf("paid", steps...)...).String()
	d.library += oneLibrary(" --" + strings.Repeat("x", 250<<10))
	if again := d.do(txnOf("paid", steps...)...); len(again.items) != len(steps) || again.String() != first {
		t.Errorf("the repeat got %s, want %s", again, first)
	}
	if got := d.do(txnOf("new", steps...)...); !strings.HasPrefix(got.text, errRequestTooLarge.Error()) || len(d.effects) > 0 {
		t.Errorf("a new TXN got %s, with %d effects", got, len(d.effects))
	}
}
