package drill

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/lab/history"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// TestMoment runs the command itself, with fewer chains so that two cores are
// enough, and without the race detector, which would eat them both.
//
//ci:cores 4
func TestMoment(t *testing.T) {
	dir := t.TempDir()
	lab, report := filepath.Join(dir, "picket-lab"), filepath.Join(dir, "report.html")
	for _, argv := range [][]string{
		{"go", "build", "-o", lab, "github.com/tallow-arcade/picket/cmd/picket-lab"},
		{lab, "drill", "moment", "--seed=1", "--chains=128", "--rate=200", "--no-aims", "--dir", dir, "--report", report},
	} {
		if out, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	html, err := os.ReadFile(report)
	clustertest.Must(t, err)
	for text, wanted := range map[string]bool{"were half told": true, "data:image/png": true, "NaN": false, "ZgotmplZ": false, "http": false} {
		if strings.Contains(string(html), text) != wanted {
			t.Errorf("the report has %q: %t", text, !wanted)
		}
	}
}

// small runs a drill on a light load, with the race detector in every process if the test has it.
func small(t *testing.T, d Drill, chains int, size float64) *Result {
	var log strings.Builder
	result, err := d.Run(t.Context(), Options{
		Seed: 1, Dir: t.TempDir(), Binary: clustertest.LabBinary(t), LoadOf: 32, Rate: 100, For: 10 * time.Second, Size: size, Log: &log,
		Settings: view.Settings{Chains: chains, Lease: 2 * time.Second},
	})
	clustertest.Must(t, err)
	result.Print(&log)
	t.Log("\n" + log.String())
	return result
}

//ci:cores 4
func TestChaos(t *testing.T) { expectPass(t, small(t, chaos, 8, 1)) }

//ci:cores 4
func TestFeedDrill(t *testing.T) { expectPass(t, small(t, feed, 8, 1)) }

//ci:cores 4
func TestCatchUp(t *testing.T) { expectPass(t, small(t, catchUp, catchUp.chains, 0.002)) }

//ci:cores 8
func TestHotKey(t *testing.T) { expectPass(t, small(t, hotKey, hotKey.chains, 0.05)) }

func expectPass(t *testing.T, result *Result) {
	if !result.Findings.Hold() {
		t.Fail()
	}
}

// TestLostWritesFailADrill goes beyond what the store promises to survive: every
// disk, the managers' too, goes back in time.
//
//ci:cores 4
func TestLostWritesFailADrill(t *testing.T) {
	result := small(t, Drill{nodes: 5, script: func(r *run) {
		r.kill(r.everyone()...)
		var rollBacks []func() error
		for _, p := range r.everyone() {
			rollBack, err := p.SaveDisk()
			r.must(err)
			rollBacks = append(rollBacks, rollBack)
		}
		r.start(r.everyone()...)
		r.awaitWrites(history.Now())
		r.everyone().each((*cluster.Process).Kill)
		for _, rollBack := range rollBacks {
			r.must(rollBack())
		}
	}}, 8, 1)
	for _, v := range result.Findings.Verdicts() {
		if (v.Promise == history.Durable || v.Promise == history.Linearizable) && v.Word() != "FAIL" {
			t.Errorf("%s: %s", v.Word(), v.Promise)
		}
	}
}
