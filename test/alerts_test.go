package test

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const (
	alertRules = "../deploy/alerts.yml"
	alertTests = "../deploy/alerts_test.yml"
)

func TestAlertsPassPromtool(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool, which .ci/run installs")
	}
	run(t, "promtool", "check", "rules", "--lint-fatal", alertRules)
	run(t, "promtool", "check", "config", "--syntax-only", "../deploy/prometheus.yml")
	run(t, "promtool", "test", "rules", alertTests)
}

// An alert on a metric that nobody exports would never fire.
func TestAlertsHaveMetricsAndRunbookEntries(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile(alertRules)
	must(t, err)
	runbook, err := os.ReadFile("../docs/run/runbook.md")
	must(t, err)
	tests, err := os.ReadFile(alertTests)
	must(t, err)
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !strings.Contains(string(runbook), "### "+alert[1]+"\n") {
			t.Errorf("the runbook has no entry for %s", alert[1])
		}
		if !strings.Contains(string(tests), "- alertname: "+alert[1]+"\n") {
			t.Errorf("no test makes %s fire", alert[1])
		}
	}

	c := clustertest.Start(t, cluster.Config{Managers: 1})
	var exported []byte
	for _, addr := range []string{view.ManagerAdminPort.At(c.ManagerAddrs()[0]), view.NodeAdminPort.At(c.NodeAddrs()[0])} {
		for _, path := range []string{"/healthz", "/readyz", "/debug/pprof/", "/metrics"} {
			response, err := http.Get("http://" + addr + path)
			must(t, err)
			body, err := io.ReadAll(response.Body)
			if response.Body.Close(); err != nil || response.StatusCode != http.StatusOK {
				t.Fatalf("%s%s: %s, %v", addr, path, response.Status, err)
			}
			exported = append(exported, body...)
		}
	}
	for _, metric := range regexp.MustCompile(`picket_\w+`).FindAll(append(rules, runbook...), -1) {
		if !regexp.MustCompile(`\b` + string(metric) + `\b`).Match(exported) {
			t.Errorf("no process exports %s", metric)
		}
	}
	// The rules' tests prove something only if their series are real ones, labels and all.
	for _, match := range regexp.MustCompile(`series: '(.*?),?instance=`).FindAllStringSubmatch(string(tests), -1) {
		series := strings.TrimSuffix(match[1]+"}", "{}")
		if !strings.Contains(string(exported), "\n"+series+" ") {
			t.Errorf("no process exports %s", series)
		}
	}
}
