// Package clustertest starts clusters of real processes for tests.
package clustertest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/sys/invariants"
)

// Patience bounds every wait. It catches a hang, and says nothing of speed.
const Patience = 2 * time.Minute

// binaryDir is where Binary builds. Main makes and removes it.
var binaryDir string

// Main runs a package's tests and cleans up after Binary. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "picket-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	os.Setenv("PICKET_SAVE_TO", binaryDir) // Otherwise `restore --tag` would leave its files among the sources.
	m.Run()
}

// Binary builds picket, once, and returns its path. It has the race detector
// and the costly assertions if the test has.
func Binary(t testing.TB) string {
	t.Helper()
	return built(t, buildPicket)
}

// LabBinary is like Binary for picket-lab, whose nodes and managers take injected faults.
func LabBinary(t testing.TB) string {
	t.Helper()
	return built(t, buildLab)
}

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if binaryDir == "" {
		t.Fatal("call clustertest.Main from TestMain")
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var (
	buildPicket = sync.OnceValues(func() (string, error) { return builtOnce("picket") })
	buildLab    = sync.OnceValues(func() (string, error) { return builtOnce("picket-lab") })
	buildPlain  = sync.OnceValues(func() (string, error) {
		return build(filepath.Join(binaryDir, "plain"), "picket", "-race=false", "-tags=")
	})
)

// Plain returns picket as users run it, for a test of its memory. The race detector's own would hide a leak.
func Plain(t testing.TB) string { return built(t, buildPlain) }

// builtOnce takes the binary from the folder in which CI's runner has built it for all tests, if there is one.
func builtOnce(command string) (string, error) {
	if dir := os.Getenv("TEST_BINARIES"); dir != "" {
		return filepath.Abs(filepath.Join(dir, command))
	}
	return build(binaryDir, command)
}

func build(dir, command string, flags ...string) (string, error) {
	path := filepath.Join(dir, command)
	race := fmt.Sprint("-race=", RaceDetector())
	tags := "-tags="
	if invariants.Enabled {
		tags += "invariants"
	}
	// Without the debugger's tables, linking takes half as long.
	args := slices.Concat([]string{"build", race, tags, "-ldflags=-w", "-o", path}, flags, []string{"github.com/tallow-arcade/picket/cmd/" + command})
	if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", command, err, out)
	}
	return path, nil
}

// RaceDetector reports whether the test, and so the binary, was built with it.
func RaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Start starts a cluster that ends with the test. Its defaults suit a small,
// busy machine: few chains, a long lease and a small cache.
//
// The test fails if a process crashed or reported a data race, and a failed
// test shows the end of every log.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	config.Binary = Binary(t)
	c := Launch(t, config)
	Must(t, c.Init(Context(t)))
	Must(t, c.WaitWritable(Context(t)))
	return c
}

// Launch is Start without `picket init`.
func Launch(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	config.Dir = t.TempDir()
	config.Cache = cmp.Or(config.Cache, "32MiB")
	config.Settings.Chains = cmp.Or(config.Settings.Chains, 8)
	config.Settings.Lease = cmp.Or(config.Settings.Lease, 2*time.Second)
	c, err := cluster.Launch(config)
	Must(t, err)
	t.Cleanup(func() { finish(t, c) })
	return c
}

func finish(t testing.TB, c *cluster.Cluster) {
	if err := c.Crashed(); err != nil {
		t.Error(err)
	}
	c.KillAll()
	c.Close()
	for _, p := range c.Processes() {
		log, _ := os.ReadFile(p.LogPath())
		if _, race, found := strings.Cut(string(log), "WARNING: DATA RACE"); found {
			race, _, _ = strings.Cut(race, "==================")
			t.Errorf("%s has a data race:%s", p.Name, race)
		}
	}
	if t.Failed() {
		for _, p := range c.Processes() {
			t.Logf("the end of %s's log:\n%s", p.Name, p.LogTail(20))
		}
	}
}

// Context returns a context that ends with the test, or after Patience.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	t.Cleanup(cancel)
	return ctx
}

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
