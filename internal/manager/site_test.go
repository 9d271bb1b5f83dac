package manager

import (
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

func (c *cluster) url(manager, path string) string {
	return "http://" + view.ManagerAdminPort.At(c.peers[manager]) + path
}

// get returns a status code of 0 if the manager does not answer.
func (c *cluster) get(manager, path string) (code int, body string) {
	response, err := http.Get(c.url(manager, path))
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.check(err)
	return response.StatusCode, string(text)
}

func TestHealthAndMetrics(t *testing.T) {
	c := newCluster(t, 3, 3)
	c.init()
	c.eventually("the leader counts the chains", func() bool {
		_, metrics := c.get(c.leader(), "/metrics")
		return strings.Contains(metrics, `picket_chains{health="whole"} 8`)
	})
	c.stop("m1", "m2", "m3")
	c.start("m1")
	c.eventually("m1 is alive", func() bool { code, _ := c.get("m1", "/healthz"); return code == http.StatusOK })
	if code, body := c.get("m1", "/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("a manager that does not know its floor is ready: %d %s", code, body)
	}
	c.start("m2")
	c.eventually("m1 is ready", func() bool { code, _ := c.get("m1", "/readyz"); return code == http.StatusOK })
}

func TestPageInABrowser(t *testing.T) {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium, which .ci/run installs")
	}
	c := launch(t, 3, 4) // Not in parallel, since a browser is greedy.
	c.init()
	shows := func(manager string, texts ...string) {
		t.Helper()
		page, err := exec.CommandContext(c.ctx(), browser, "--headless", "--no-sandbox", "--user-data-dir="+t.TempDir(),
			"--virtual-time-budget=1200", "--dump-dom", c.url(manager, "/?key=foo%7Ba%7D")).Output()
		c.check(err)
		for _, text := range texts {
			if !strings.Contains(string(page), text) {
				t.Fatalf("%s's page lacks %q:\n%s", manager, text, page)
			}
		}
	}
	for _, n := range c.nodes {
		n.stuck.Store(true)
	}
	c.check(c.admin.Drain(c.ctx(), "n4"))
	c.await("a copy is under way", func(s *control.Status) bool {
		return slices.ContainsFunc(s.Chains, func(c control.ChainStatus) bool { return len(c.Copies) > 0 })
	})
	shows("m1", "draining", "2500.0 of 5000.0", `<a href="#7"`, "slots 14336–16383", "opened for clients", "3,200", "&lt;img src=x&gt;",
		"slot 15495, chain", ">444<", "97.5%", "7.0 GB")

	c.stop("m2", "m3")
	c.await("m1 knows that it is alone", func(s *control.Status) bool { return s.Leader == "" && !s.Managers[1].Up })
	shows("m1", "No manager majority", "m2 is down", "Membership is frozen")
}
