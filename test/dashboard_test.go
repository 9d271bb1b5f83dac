package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// A real Prometheus scrapes a cluster under load, with the configuration that we ship and a monitor's
// certificate. Every query of the dashboard must then give a number.
//
//ci:long
func TestDashboardAgainstPrometheus(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("needs prometheus, which .ci/run installs")
	}
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	must(t, json.Unmarshal([]byte(readFile(t, "../deploy/grafana.json")), &dashboard))
	if len(dashboard.Panels) == 0 {
		t.Fatal("the dashboard has no panels")
	}

	c := clustertest.Start(t, cluster.Config{TLS: true, Managers: 1, Nodes: 2, Settings: view.Settings{Chains: 2, Replicas: 2}})
	addr := startPrometheus(t, c)
	variables := strings.NewReplacer("$job", "picket", "$__rate_interval", "1m")
	newLedger(t, c).during(func() {
		for _, panel := range dashboard.Panels {
			for _, target := range panel.Targets {
				eventually(t, func(context.Context) error {
					if err := expectNumbers(addr, variables.Replace(target.Expr)); err != nil {
						return fmt.Errorf("%s: %s: %w", panel.Title, target.Expr, err)
					}
					return nil
				})
			}
		}
		eventually(t, func(context.Context) error { return expectNumbers(addr, "sum(picket_keys) == 32") }) // the ledger's players
	})
}

func startPrometheus(t *testing.T, c *cluster.Cluster) (addr string) {
	dir := t.TempDir()
	run(t, clustertest.Binary(t), "certs", "monitor", "--ca", filepath.Dir(c.Access().CAFile), "--out", dir+"/monitor", "monitor")
	config := regexp.MustCompile(`(?m)^ *- targets:.*$`).ReplaceAllString(readFile(t, "../deploy/prometheus.yml"), "")
	config = strings.Replace(config, "scrape_interval: 5s", "scrape_interval: 1s", 1)
	for _, p := range c.Processes() {
		port := view.NodeAdminPort
		if p.Role == cluster.Manager {
			port = view.ManagerAdminPort
		}
		config += fmt.Sprintf("      - targets: [%q]\n", port.At(p.Addr))
	}
	must(t, os.WriteFile(dir+"/prometheus.yml", []byte(config), 0o600))
	must(t, os.WriteFile(dir+"/alerts.yml", []byte(readFile(t, alertRules)), 0o600))

	addr = c.Config().Host + ":9091" // The host is this cluster's alone.
	prometheus := exec.CommandContext(t.Context(), "prometheus", "--config.file", dir+"/prometheus.yml",
		"--storage.tsdb.path", dir+"/data", "--web.listen-address", addr, "--log.level", "warn")
	prometheus.Stderr = os.Stderr
	must(t, prometheus.Start())
	t.Cleanup(func() { prometheus.Wait() })
	return addr
}

func expectNumbers(prometheus, query string) error {
	response, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if len(answer.Data.Result) == 0 {
		return fmt.Errorf("no series: %s", answer.Error)
	}
	for _, series := range answer.Data.Result {
		if series.Value[1] == "NaN" {
			return fmt.Errorf("got %v", series.Value)
		}
	}
	return nil
}
