package drill

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

// TestDrillsCatchBrokenLeases builds real processes with one rule broken, and sees that the
// claim which rests on it fails. The simulator does the same for every clause.
//
//ci:cores 12
func TestDrillsCatchBrokenLeases(t *testing.T) {
	for _, m := range []struct{ rule, file, from, to, drill, claim string }{
		{"V3", "node/gossip.go", "logic.Hear(now(), v)", "_ = logic", "moment --chains=128", "a node passes on the views"},
		{"L5", "node/tick.go", "n.askArbiters()", "", "moment --chains=128", "silent members stop reads of clean keys"},
		// Its stale reads end within a lease of the bar, and on busy cores a takeover and a write need more than a second.
		{"L6 release", "protocol/arbiter/arbiter.go", "now >= c.promisedUntil", "true", "takeover --lease=4s", `members that a takeover has left out.*\n?.* answers ".*before`},
		{"L6 briefing", "protocol/plan/bar.go", "briefing.Bars, c.Bar", "briefing.Bars, 0*c.Bar", "takeover", "nor do they once their witnesses have restarted"},
		{"V7", "protocol/plan/draft.go", "if unbarred || unnoticed {", "if false && (unbarred || unnoticed) {", "takeover", "no view leaves them out"},
	} {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			var more []clustertest.Edit
			if m.rule == "L6 briefing" { // Otherwise a witness that knows the later view refuses without the bar.
				more = append(more, clustertest.Edit{File: "node/node.go", From: "n.arbiter.Newest = n.newestView", To: ""})
			}
			if m.rule == "V3" { // Otherwise the maps that nodes fetch from each other may bring the views in time.
				more = append(more, clustertest.Edit{File: "node/gossip.go", From: "asksPerMap = 8", To: "asksPerMap = 1 << 30"})
			}
			lab := buildMutant(t, m.file, m.from, m.to, more...)
			args := strings.Fields("drill " + m.drill + " --seed=1 --rate=200 --no-aims")
			args = append(args, "--dir", t.TempDir(), "--report", filepath.Join(t.TempDir(), "report.html"))
			if out, caught := runUntil(t, regexp.MustCompile(`(?:failed:|✗) `+m.claim), lab, args...); !caught {
				t.Errorf("not caught:\n%s", out)
			}
		})
	}
}

// runUntil interrupts a drill as soon as its output matches. All that it prints afterwards may be the interrupt's doing.
func runUntil(t *testing.T, wanted *regexp.Regexp, lab string, args ...string) (out []byte, matched bool) {
	drill := exec.CommandContext(t.Context(), lab, args...)
	pipe, err := drill.StdoutPipe()
	clustertest.Must(t, err)
	drill.Stderr = drill.Stdout
	clustertest.Must(t, drill.Start())
	for lines := bufio.NewScanner(pipe); !matched && lines.Scan(); matched = wanted.Match(out) {
		out = append(append(out, lines.Bytes()...), '\n')
	}
	drill.Process.Signal(os.Interrupt)
	io.Copy(io.Discard, pipe)
	drill.Wait()
	return out, matched
}

// buildMutant returns the path of a picket-lab with one replacement in a file under internal/.
func buildMutant(t *testing.T, file, from, to string, more ...clustertest.Edit) string {
	overlay, lab := clustertest.Overlay(t, append(more, clustertest.Edit{File: file, From: from, To: to})...), filepath.Join(t.TempDir(), "picket-lab")
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlay, "-o", lab, "github.com/tallow-arcade/picket/cmd/picket-lab")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return lab
}
