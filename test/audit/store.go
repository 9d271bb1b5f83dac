package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// meanwhile runs one more client until stop is called.
func (a *audit) meanwhile(c *conn, pause time.Duration, batch func(*traffic) []op) (stop func()) {
	t := &traffic{Rand: rand.New(rand.NewPCG(a.rand.Uint64(), 0)), recorder: a.recorder, conn: c}
	ctx, cancel := context.WithCancel(context.Background())
	var client sync.WaitGroup
	client.Go(func() { t.run(ctx, pause, func() []op { return batch(t) }) })
	return func() { cancel(); client.Wait() }
}

func blobFiles(p process) []string {
	files, err := filepath.Glob(filepath.Join(p.Dir, "data", "blobs", "*.blob"))
	must(err)
	return files
}

// killAfterSweep overwrites saves until some node has removed a blob file, and kills it at once.
// It must come back with the values that it had moved out of that file.
func (a *audit) killAfterSweep() {
	for _, p := range a.some(a.Nodes(), 3) {
		defer a.meanwhile(a.connect(p, false), 5*time.Millisecond, func(t *traffic) []op { return hoarder{t}.save() })()
	}
	seen := map[process][]string{}
	for began := a.now(); a.now()-began < patience; time.Sleep(20 * time.Millisecond) {
		for _, p := range a.Nodes() {
			files := blobFiles(p)
			if slices.ContainsFunc(seen[p], func(file string) bool { return !slices.Contains(files, file) }) {
				fmt.Printf("%10s %s has swept, after %v\n", "", p.Name, (a.now() - began).Round(time.Millisecond))
				must(p.Restart())
				return
			}
			seen[p] = files
		}
	}
	a.failures = append(a.failures, errors.New("no node has removed a blob file, although the saves were overwritten again and again"))
}

// expectNoOtherDamage fails a run in which a node has spoiled its own files. Clients cannot see that while the
// node can copy its chains again, but it would lose their writes if it were the last replica.
func (a *audit) expectNoOtherDamage() error {
	var found []error
	complaint := regexp.MustCompile(`.*(damaged data|data is damaged).*`)
	for _, p := range a.Nodes() {
		log, err := os.ReadFile(p.LogPath())
		must(err)
		if line := complaint.Find(log); line != nil && !slices.Contains(a.damaged, p) {
			found = append(found, fmt.Errorf("%s found damage that the audit had not done: %s", p.Name, line))
		}
	}
	return errors.Join(found...)
}

// expectEvictions fails a run in which every node's small keys fitted its cache.
func (a *audit) expectEvictions() error {
	for _, p := range a.Nodes() {
		if evicted, err := a.counter(p, `\w*small_keys_evicted_total`); err != nil || evicted > 0 {
			return err
		}
	}
	return errors.New("no node has evicted a key, so no cache was too small for the data")
}

// counter adds up a node's counters whose names match a pattern.
func (a *audit) counter(p process, pattern string) (total float64, err error) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return a.Access().Network.Dial(ctx, addr)
	}}}
	response, err := client.Get("http://" + view.NodeAdminPort.At(p.Addr) + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	for _, match := range regexp.MustCompile(`(?m)^picket_`+pattern+`\S* (\S+)`).FindAllSubmatch(metrics, -1) {
		n, _ := strconv.ParseFloat(string(match[1]), 64)
		total += n
	}
	return total, err
}
