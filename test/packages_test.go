package test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

var languages = []string{"python", "typescript"}

// installation is a folder outside the checkout with both packages, the examples, and the programs clients/package_*.
type installation string

// installPackages builds a wheel and a tarball, and installs them with no network.
func installPackages(t *testing.T) installation {
	dir := t.TempDir()
	run(t, "bash", "-euc", `
		test=$PWD
		cd "$0"
		ln -s "$test/clients/node_modules" .
		mkdir python typescript app
		cp -r "$test"/../client/python/{pyproject.toml,README.md,picket} python
		cp -r "$test"/../client/typescript/{*.json,README.md,src} typescript
		cp "$test"/../examples/python/*.py "$test"/../examples/typescript/{*.ts,tsconfig.json} "$test"/clients/package_* app
		export PIP_NO_INDEX=1 PIP_NO_CACHE_DIR=1 PIP_DISABLE_PIP_VERSION_CHECK=1
		export npm_config_offline=true npm_config_cache=$PWD/cache npm_config_update_notifier=false
		/usr/bin/python3 -m pip wheel --no-deps --no-build-isolation ./python
		/usr/bin/python3 -m pip install --no-deps --target app picket_client-*.whl
		test -e app/picket/py.typed
		(cd typescript && npm pack --pack-destination ..)
		rm -r python typescript
		cd app
		echo '{"type": "module"}' >package.json
		npm install --legacy-peer-deps --no-audit --no-fund ../tallow-arcade-picket-*.tgz
		../node_modules/.bin/tsc`, dir)
	return installation(filepath.Join(dir, "app"))
}

// program returns the command that runs one. TEST_PYTHON may name an interpreter with another redis-py than Debian's.
func (i installation) program(language, name string, args ...string) []string {
	if language == "python" {
		return append([]string{cmp.Or(os.Getenv("TEST_PYTHON"), "/usr/bin/python3"), filepath.Join(string(i), name+".py")}, args...)
	}
	return append([]string{"node", filepath.Join(string(i), name+".js")}, args...)
}

func (i installation) run(t *testing.T, language, name string, args ...string) string {
	t.Helper()
	argv := i.program(language, name, args...)
	return run(t, argv[0], argv[1:]...)
}

// watchedProgram is a program whose lines a test can wait for.
type watchedProgram struct {
	stdin  io.Closer
	stderr strings.Builder
	ended  chan struct{}
	err    error // once it has ended

	mu    sync.Mutex
	lines []string
	count map[string]int
}

func watchProgram(t *testing.T, argv []string) *watchedProgram {
	p := &watchedProgram{ended: make(chan struct{}), count: map[string]int{}}
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Stderr = &p.stderr
	p.stdin, _ = cmd.StdinPipe()
	stdout, _ := cmd.StdoutPipe()
	must(t, cmd.Start())
	go func() {
		defer close(p.ended)
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			p.mu.Lock()
			p.lines = append(p.lines, lines.Text())
			p.count[lines.Text()]++
			p.mu.Unlock()
		}
		p.err = cmd.Wait()
	}()
	t.Cleanup(func() { <-p.ended })
	return p
}

func (p *watchedProgram) said(line string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.count[line]
}

// awaitSaid waits until the program has said a line so many times in all.
func (p *watchedProgram) awaitSaid(t *testing.T, line string, times int) {
	t.Helper()
	eventually(t, func(context.Context) error {
		select {
		case <-p.ended:
			if p.said(line) < times {
				t.Fatalf("the program ended with %v before it said %q:\n%s", p.err, line, &p.stderr)
			}
		default:
		}
		if said := p.said(line); said < times {
			return fmt.Errorf("the program has said %q %d times, want %d", line, said, times)
		}
		return nil
	})
}

// finish closes the program's input, and returns all that it has said.
func (p *watchedProgram) finish(t *testing.T) string {
	t.Helper()
	p.stdin.Close()
	select {
	case <-p.ended:
	case <-clustertest.Context(t).Done():
		t.Fatal("the program does not end")
	}
	if p.err != nil {
		t.Fatalf("%v:\n%s", p.err, &p.stderr)
	}
	return strings.Join(p.lines, "\n") + "\n"
}

// Both packages buy and give, with little patience, while one node dies, one stands still, and then all die.
// They repeat what was in doubt and give up what was unavailable, so the goods must match what they were told.
//
//ci:long
func TestPackagesLoseAndDoubleNothing(t *testing.T) {
	t.Parallel()
	const funds = 1_000_000_000
	packages := installPackages(t)
	c := clustertest.Start(t, cluster.Config{Nodes: 4, Settings: view.Settings{Replicas: 3}})
	conn := plain(t, c)
	loadOf := map[string]*watchedProgram{}
	for n, language := range languages {
		tags := []string{player(3 * n), player(3*n + 1), player(3*n + 2)}
		for _, tag := range tags {
			awaitAnswer(t, conn, "[OK]", fmt.Sprintf("TXN %s fund 3 SET %[1]s:wallet %d", tag, funds))
		}
		load := watchProgram(t, packages.program(language, "package_load", append([]string{strings.Join(c.NodeAddrs(), ",")}, tags...)...))
		for _, tag := range tags {
			loadOf[tag] = load
		}
	}
	awaitMore := func(what string, times int) {
		t.Helper()
		before := map[string]int{}
		for tag, load := range loadOf {
			before[tag] = load.said(tag + " " + what)
		}
		for tag, load := range loadOf {
			load.awaitSaid(t, tag+" "+what, before[tag]+times)
		}
	}
	headOf := func(tag string) *cluster.Process {
		members, err := c.Members(clustertest.Context(t), tag)
		must(t, err)
		return members[0]
	}

	awaitMore("gave", 10)
	dead := headOf(player(0))
	dead.Kill()
	awaitMore("gave", 10)
	must(t, dead.Start())
	awaitWhole(t, c)
	still := headOf(player(3))
	still.Pause()
	awaitMore("gave", 10)
	still.Resume()
	awaitWhole(t, c)
	c.KillAll()
	awaitMore("unavailable", 1)
	must(t, c.StartAll())
	awaitMore("gave", 10)

	for _, load := range loadOf {
		load.finish(t)
	}
	awaitWhole(t, c)
	for tag, load := range loadOf {
		bought, gave := load.said(tag+" bought"), load.said(tag+" gave")
		t.Logf("%s bought %d times, gave %d times, and gave up %d", tag, bought, gave, load.said(tag+" unavailable"))
		expectOnEveryReplica(t, c, tag+":swords", strconv.Itoa(bought))
		expectOnEveryReplica(t, c, "{bank}:"+tag, strconv.Itoa(2*gave))
		expectOnEveryReplica(t, c, tag+":wallet", strconv.Itoa(funds-3*bought-2*gave))
	}
}

//ci:long
func TestPackagesTour(t *testing.T) {
	t.Parallel()
	packages := installPackages(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, TLS: true, Settings: view.Settings{Replicas: 1}})
	calls, err := json.Marshal(callOfEachCommand())
	must(t, err)
	login := []string{c.NodeAddrs()[0], c.Access().CAFile, c.Access().Password}
	packages.run(t, "python", "package_tour", login...)
	packages.run(t, "typescript", "package_tour", append(login, string(calls))...)
}

// callOfEachCommand has "k" for each key, so that a new command cannot be missed by the TypeScript package's keyPrefix.
func callOfEachCommand() (calls [][]string) {
	counted := map[string]string{"xread": "COUNT 1 streams k k 0 0"}
	for names, args := range map[string]string{
		"sintercard zunion zinter zdiff zintercard zmpop": "2 k k v",
		"zunionstore zinterstore zdiffstore":              "k 2 k k v",
		"eval eval_ro evalsha evalsha_ro fcall fcall_ro":  "v 2 k k v",
		"give hgive sgive hmove":                          "k k v v",
		"require":                                         "EQ 2 EXISTS k k",
	} {
		for name := range strings.FieldsSeq(names) {
			counted[name] = args
		}
	}
	for name, args := range counted {
		calls = append(calls, strings.Fields(name+" "+args))
	}
	for _, info := range command.Table() {
		if counted[info.Name] != "" {
			continue
		}
		call := []string{info.Name}
		for at := 1; at < max(info.Arity, 2-info.Arity); at++ {
			if at >= info.FirstKey && (at <= info.LastKey || info.LastKey < 0) && (at-info.FirstKey)%info.Step == 0 {
				call = append(call, "k")
			} else {
				call = append(call, "v")
			}
		}
		calls = append(calls, call)
	}
	return calls
}

// An error that speaks of one attempt must not end the doubt of an earlier one, even if the library repeated that unseen.
//
//ci:long
func TestPackagesJudgeEachReply(t *testing.T) {
	t.Parallel()
	verdicts := [][2]string{
		{"-UNAVAILABLE no lease|-CLUSTERDOWN: no map|-INDOUBT lost|hang up|+DONE", "done"},
		{"-INDOUBT the transfer is under way|+PENDING|+PENDING|+DONE", "done"},
		{"-INDOUBT the transfer is under way|+PENDING|-REFUSED step 2: too little", "Refused 1"},
		{`hang up|-REFUSED step 3: no: key "step 9", found "may yet be refunded"`, "Refused 2"},
		{"-REFUSED step 7 may yet be refunded (TXN step 1)", "Refused 0"},
		{"-REFUSED by a restore", "Refused -"},
		{"-HELD goods are held (TXN step 2)", "Held 1"},
		{"-REFUSED step 1: the goods may yet be refunded", "Held 0"},
		{"hang up|-IDREUSED applied: other steps", "IDReused 1"},
		{"-IDREUSED refused: other steps", "IDReused 0"},
		{"-IDREUSED applied, perhaps by another hash tag", "IDReused -"},
		{"-IDERASED applied: erased", "IDErased 1"},
		{"hang up|-IDERASED applied: erased", "InDoubt"},
		{"hang up|-IDERASED refused: erased", "IDErased 0"},
		{"-NOSPACE full", "NoSpace"},
		{"hang up|-NOSPACE full", "InDoubt"},
		{"-INDOUBT lost|-UNAVAILABLE no lease|-NOSPACE full", "InDoubt"},
		{"-IDEXPIRED old", "IDExpired"},
		{"-INDOUBT lost|-IDEXPIRED old", "InDoubt"},
		{"-NOPERM no", "Denied"},
		{"-INDOUBT lost|-NOPERM no", "InDoubt"},
		{"-ERR syntax error", "Invalid"},
		{"-INDOUBT lost|-ERR syntax error", "InDoubt"},
		{"-INDOUBT lost|-ERR overflow (TXN step 1)", "Invalid"},
		{"-INDOUBT lost|-CROSSSLOT two slots", "Invalid"},
		{"-INDOUBT lost|-ERR a (TXN step 1) (this attempt only)", "InDoubt"},
		{"-NOAUTH log in", "Denied"},
		{"-WRONGPASS no", "Denied"},
		{"-ERR max number of clients reached|+DONE", "done"},
		{"nested -NOAUTH x", "done"},
		{"nested -WRONGPASS x", "done"},
		{"nested -MOVED x", "done"},
		{"nested -ASK x", "done"},
		{"nested -LOADING x|-NOSPACE it was sent again", "done"},
		{"nested -ERR max number of clients reached|-NOSPACE it was sent again", "done"},
	}
	packages := installPackages(t)
	for _, language := range languages {
		args := []string{nodesThatReplyByID(t, 1)}
		for _, verdict := range verdicts {
			args = append(args, verdict[0])
		}
		said := strings.Split(packages.run(t, language, "package_verdicts", args...), "\n")
		for i, verdict := range verdicts {
			if said[i] != verdict[1] {
				t.Errorf("after %q, %s said %q, want %q", verdict[0], language, said[i], verdict[1])
			}
		}
		// ioredis takes the request to another node, and fails it with the reply to its own greeting.
		if said := packages.run(t, language, "package_verdicts", nodesThatReplyByID(t, 4), "lock out"); said != "InDoubt\n" {
			t.Errorf("after a lost reply and a change of password, %s said %q, want InDoubt", language, said)
		}
	}
}

// nodesThatReplyByID take a transfer's request ID for the replies to its attempts, with | between them.
// They repeat the last, as a client that has stalled may make further attempts.
// "lock out" ends every connection, and refuses all later ones, as a change of password does.
// "nested" puts a reply in an array, as a script may do with an error.
func nodesThatReplyByID(t *testing.T, count int) (addr string) {
	doors, slots := make([]net.Listener, count), fmt.Sprintf("*%d", count)
	for i := range doors {
		door, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		t.Cleanup(func() { door.Close() })
		doors[i] = door
		slots += fmt.Sprintf("\r\n*3\r\n:%d\r\n:%d\r\n*2\r\n+127.0.0.1\r\n:%d", i*16384/count, (i+1)*16384/count-1, door.Addr().(*net.TCPAddr).Port)
	}
	admitting, lockOut := context.WithCancel(t.Context())
	t.Cleanup(lockOut)
	var mu sync.Mutex
	attempts := map[string]int{}
	answer := func(words []string) string {
		switch strings.ToUpper(strings.Join(words[:min(2, len(words))], " ")) {
		case "CLUSTER SLOTS":
			return slots
		case "TRANSFER {A}":
			mu.Lock()
			defer mu.Unlock()
			replies := strings.Split(words[2], "|")
			attempts[words[2]]++
			reply := replies[min(attempts[words[2]], len(replies))-1]
			if reply == "+PENDING" && !slices.Contains(words, "NOWAIT") {
				return "-INDOUBT the transfer is under way"
			}
			return strings.Replace(reply, "nested ", "*1\r\n", 1)
		}
		return "+OK"
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		admitted := admitting.Err() == nil
		if admitted {
			context.AfterFunc(admitting, func() { conn.Close() })
		}
		for lines := bufio.NewScanner(conn); lines.Scan(); {
			count, _ := strconv.Atoi(strings.TrimPrefix(lines.Text(), "*"))
			var words []string
			for len(words) < count && lines.Scan() && lines.Scan() { // A word comes after its length.
				words = append(words, lines.Text())
			}
			switch reply := answer(words); {
			case !admitted:
				io.WriteString(conn, "-WRONGPASS the password has changed\r\n")
			case reply == "hang up":
				return
			case reply == "lock out":
				lockOut()
			default:
				io.WriteString(conn, reply+"\r\n")
			}
		}
	}
	for _, door := range doors {
		go func() {
			for {
				conn, err := door.Accept()
				if err != nil {
					return
				}
				go serve(conn)
			}
		}()
	}
	return doors[0].Addr().String()
}
