package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// buildExamples returns the command of each language's example of a purchase.
func buildExamples(t *testing.T) map[string][]string {
	packages := installPackages(t)
	return map[string][]string{"python": packages.program("python", "buy"), "typescript": packages.program("typescript", "buy")}
}

// buildExamplesOf is buildExamples for a checkout of the last release, whose examples need no package.
func buildExamplesOf(t *testing.T, root string) map[string][]string {
	built := t.TempDir()
	modules, err := filepath.Abs("clients/node_modules")
	must(t, err)
	for _, name := range []string{"buy.ts", "package.json", "tsconfig.json"} {
		text, err := os.ReadFile(root + "/examples/typescript/" + name)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(built, name), text, 0o644))
	}
	must(t, os.Symlink(modules, filepath.Join(built, "node_modules")))
	run(t, filepath.Join(modules, ".bin/tsc"), "--project", built)
	return map[string][]string{"python": {"/usr/bin/python3", root + "/examples/python/buy.py"}, "typescript": {"node", built + "/buy.js"}}
}

// The examples in Python and TypeScript buy while their chain can commit nothing, for longer than their libraries retry.
//
//ci:long
func TestExamplesRetryRightly(t *testing.T) {
	t.Parallel()
	examples := buildExamples(t)
	c := clustertest.Start(t, cluster.Config{})
	ctx, tag := clustertest.Context(t), player(42)
	members, err := c.Members(ctx, tag)
	must(t, err)
	head := direct(c, members[0])
	defer head.Close()
	must(t, head.Set(ctx, tag+":wallet", 1000, 0).Err())
	host, port, _ := net.SplitHostPort(members[0].Addr)
	buy := func(language, order, price string) string {
		argv := slices.Concat(examples[language], []string{host, port, "42", order, "sword", price})
		return strings.TrimSpace(run(t, argv[0], argv[1:]...))
	}

	stopped := append(slices.Clone(c.Managers()), members[len(members)-1])
	for _, p := range stopped {
		p.Pause()
	}
	time.AfterFunc(5*time.Second, func() {
		for _, p := range stopped {
			p.Resume()
		}
	})
	var buyers sync.WaitGroup
	for language := range examples {
		buyers.Go(func() {
			if first, again := buy(language, language, "300"), buy(language, language, "300"); first != again || !strings.HasPrefix(first, "bought") {
				t.Errorf("%s said %q, and then %q", language, first, again)
			}
			if first, dearer := buy(language, language, "300"), buy(language, language, "350"); first != dearer {
				t.Errorf("%s said %q, and at another price %q", language, first, dearer)
			}
			for _, price := range []string{"5000", "1"} {
				if got := buy(language, language+"-dear", price); got != "not enough coins" {
					t.Errorf("%s said %q", language, got)
				}
			}
		})
	}
	buyers.Wait()
	awaitWhole(t, c)
	expectOnEveryReplica(t, c, tag+":wallet", "400")
}

//ci:long
func TestExamplesChargeTheVeryPriceOrNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Replicas: 1, Chains: 1}})
	conn, wallet := plain(t, c), player(42)+":wallet"
	host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
	for language, command := range buildExamples(t) {
		for price, charged := range map[string]int64{"9007199254740993": 1<<53 + 1, "301": 301, "-200": 0, "": 0, "1.5": 0} {
			awaitAnswer(t, conn, "OK", fmt.Sprint("SET ", wallet, " ", 1<<54))
			argv := slices.Concat(command, []string{host, port, "42", language + price, "castle", price})
			said, err := exec.CommandContext(clustertest.Context(t), argv[0], argv[1:]...).Output()
			left, want := answerOf(t, conn, wordsOf("GET "+wallet)), fmt.Sprint(1<<54-charged)
			if left != want || (err == nil) != (charged > 0) || charged > 0 && string(said) != "bought; "+want+" coins left\n" {
				t.Errorf("at the price %q, %s said %q (%v) and left %s, want %s", price, language, said, err, left, want)
			}
		}
	}
}

//ci:long
func TestExamplesEndWhenNodesDie(t *testing.T) {
	t.Parallel()
	examples := buildExamples(t)
	c := clustertest.Start(t, cluster.Config{Settings: view.Settings{Chains: 1}})
	ctx, tag := clustertest.Context(t), player(42)
	members, err := c.Members(ctx, tag)
	must(t, err)
	head := direct(c, members[0])
	defer head.Close()
	must(t, head.Set(ctx, tag+":wallet", 1000, 0).Err())
	host, port, _ := net.SplitHostPort(members[1].Addr)

	// The head dies between two purchases of one client.
	const story = `import sys; from buy import *
store = Store(f"{sys.argv[1]}:{sys.argv[2]}")
print(buy(store, "42", "first", "sword", 300), flush=True)
sys.stdin.read()
print(buy(store, "42", "second", "sword", 300))`
	python := exec.CommandContext(ctx, examples["python"][0], "-c", story, host, port)
	python.Dir = filepath.Dir(examples["python"][1])
	in, _ := python.StdinPipe()
	out, _ := python.StdoutPipe()
	must(t, python.Start())
	var first, second int
	fmt.Fscan(out, &first)
	members[0].Kill()
	in.Close()
	if fmt.Fscan(out, &second); python.Wait() != nil || first != 700 || second != 400 {
		t.Errorf("Python had %d coins left, and then %d", first, second)
	}

	c.KillAll()
	argv := slices.Concat(examples["typescript"], []string{host, port, "42", "third", "sword", "300", "3"})
	if said, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); !strings.HasPrefix(string(said), "Unavailable: ") {
		t.Errorf("with no node left, TypeScript said %q", said)
	}
}

// A node that has too many clients turns a connection away, which says nothing about the purchase.
//
//ci:long
func TestExamplesWaitForANodeWithTooManyClients(t *testing.T) {
	t.Parallel()
	examples := buildExamples(t)
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Replicas: 1, Chains: 1}})
	ctx, node := clustertest.Context(t), c.Nodes()[0]
	head := direct(c, node)
	defer head.Close()
	must(t, head.Set(ctx, player(42)+":wallet", 1000, 0).Err())
	// ioredis's own commands would swallow the errors: its CLIENT SETINFO, which comes first unless there is a password, and its check that the cluster is ready.
	script, err := os.ReadFile(examples["typescript"][1])
	must(t, err)
	quiet := strings.Replace(string(script), "redisOptions: {", "enableReadyCheck: false, redisOptions: { disableClientInfo: true,", 1)
	must(t, os.WriteFile(examples["typescript"][1], []byte(quiet), 0o644))
	for language, command := range examples {
		host, port, _ := net.SplitHostPort(crowdedDoor(t, node.Addr))
		argv := slices.Concat(command, []string{host, port, "42", language, "sword", "300"})
		if said, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); !strings.Contains(string(said), "bought; ") {
			t.Errorf("%s said %q", language, said)
		}
	}
	expectOnEveryReplica(t, c, player(42)+":wallet", "400")
}

// crowdedDoor returns a seed that leads to a node. Its map names another way to that
// node, which turns the first few connections away as a node does that has too many.
func crowdedDoor(t *testing.T, node string) (seed string) {
	host, port, _ := net.SplitHostPort(node)
	var doors [2]net.Listener
	for i := range doors {
		door, err := net.Listen("tcp", host+":0")
		must(t, err)
		t.Cleanup(func() { door.Close() })
		doors[i] = door
	}
	direct, crowded := ":"+port+"\r\n", fmt.Sprintf(":%d\r\n", doors[1].Addr().(*net.TCPAddr).Port)
	serve := func(client net.Conn, refuse bool) {
		defer client.Close()
		if refuse {
			io.WriteString(client, "-ERR max number of clients reached\r\n")
			io.Copy(io.Discard, client) // The client must not notice the connection's end first.
			return
		}
		server, err := net.Dial("tcp", node)
		if err != nil {
			return
		}
		go func() { io.Copy(server, client); server.Close() }()
		for replies := bufio.NewReader(server); ; {
			line, err := replies.ReadString('\n')
			if err != nil {
				return
			}
			if line == direct {
				line = crowded
			}
			io.WriteString(client, line)
		}
	}
	for i, refusals := range []int{0, 4} {
		go func() {
			for ; ; refusals-- {
				client, err := doors[i].Accept()
				if err != nil {
					return
				}
				go serve(client, refusals > 0)
			}
		}()
	}
	return doors[0].Addr().String()
}

//ci:long
func TestExamplesRepeatAnOrderThatBeganWithACondition(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 1, Settings: view.Settings{Replicas: 1, Chains: 1}})
	conn, tag := plain(t, c), player(42)
	host, port, _ := net.SplitHostPort(c.NodeAddrs()[0])
	for language, command := range buildExamples(t) {
		awaitAnswer(t, conn, "OK", "SET "+tag+":wallet 500")
		answerOf(t, conn, wordsOf(fmt.Sprintf("TXN %s order:%s 5 REQUIRE GE 300 GET %[1]s:wallet 3 DECRBY %[1]s:wallet 300 "+
			"4 HINCRBY %[1]s:inventory sword 1 5 XADD %[1]s:ledger * item sword", tag, language)))
		argv := slices.Concat(command, []string{host, port, "42", language, "sword", "100"})
		if said := run(t, argv[0], argv[1:]...); !strings.Contains(said, "200 coins left") {
			t.Errorf("%s said %q", language, said)
		}
	}
}
