package test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

//ci:long
func TestCommandsFindDev(t *testing.T) {
	t.Parallel()
	ctx, cache := clustertest.Context(t), t.TempDir()
	command := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, clustertest.Binary(t), args...)
		cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+cache)
		return cmd
	}
	startDev := func(flags ...string) (host string, kill func()) {
		host, claim, err := cluster.ReserveHost()
		must(t, err)
		t.Cleanup(func() { claim.Close() })
		dev := command(append([]string{"dev", "--dir", t.TempDir(), "--host", host, "--port", "7200",
			"--nodes", "1", "--managers", "1", "--replicas", "1", "--chains", "2", "--lease", "2s", "--cache", "32MiB"}, flags...)...)
		stdout, err := dev.StdoutPipe()
		must(t, err)
		must(t, dev.Start())
		t.Cleanup(func() { dev.Process.Signal(os.Interrupt); dev.Wait() })
		_, err = bufio.NewReader(stdout).ReadString('\n')
		must(t, err)
		return host, func() { dev.Process.Kill(); dev.Wait() }
	}
	expect := func(cmd *exec.Cmd, succeeds bool, saying string) {
		t.Helper()
		if out, err := cmd.CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), saying) {
			t.Errorf("%v: %v, want %q:\n%s", cmd.Args[1:], err, saying, out)
		}
	}

	expect(command("status"), false, "missing flags: --managers")
	host, _ := startDev("--tls")
	expect(command("status", "--wait", "1m"), true, "using the `picket dev`")
	expect(command("verify"), true, "")
	expect(command("tag", "list", "{p:42}"), true, "")
	expect(command("bench", "--players", "20", "--rate", "200", "--warmup", "0s", "--duration", "200ms"), true, "")

	// Whoever names a cluster gets none of the credentials, even if it is the same one.
	expect(command("status", "--managers", host+":7100"), false, "--certs")
	named := command("status")
	named.Env = append(named.Env, "PICKET_MANAGERS="+host+":7100")
	expect(named, false, "--certs")

	_, kill := startDev()
	expect(command("status"), false, "one of several")
	kill()
	expect(command("status", "--wait", "1m"), true, "All is well")
}
