package test

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// The examples in Python and TypeScript buy while their chain can commit nothing, for longer than their libraries retry.
func TestExamplesRetryRightly(t *testing.T) {
	t.Parallel()
	built := t.TempDir()
	modules, err := filepath.Abs("clients/node_modules")
	must(t, err)
	for _, name := range []string{"buy.ts", "package.json", "tsconfig.json"} {
		text, err := os.ReadFile("../examples/typescript/" + name)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(built, name), text, 0o644))
	}
	must(t, os.Symlink(modules, filepath.Join(built, "node_modules")))
	run(t, filepath.Join(modules, ".bin/tsc"), "--project", built)
	examples := map[string][]string{"python": {"/usr/bin/python3", "../examples/python/buy.py"}, "typescript": {"node", built + "/buy.js"}}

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
			if got := buy(language, language+"-dear", "5000"); got != "not enough coins" {
				t.Errorf("%s said %q", language, got)
			}
		})
	}
	buyers.Wait()
	awaitWhole(t, c)
	expectOnEveryReplica(t, c, tag+":wallet", "400")
}
