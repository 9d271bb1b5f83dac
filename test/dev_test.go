package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

//ci:long
func TestDev(t *testing.T) {
	t.Parallel()
	ctx, dir := clustertest.Context(t), t.TempDir()
	host, claim, err := cluster.ReserveHost()
	must(t, err)
	defer claim.Close()

	// session runs `picket dev`, credits a wallet, and stops it with the signal.
	session := func(stop syscall.Signal, wantCoins int64, flags ...string) {
		var output string
		dev := exec.CommandContext(ctx, clustertest.Binary(t),
			append([]string{"dev", "--dir", dir, "--host", host, "--chains", "8", "--lease", "2s", "--cache", "32MiB"}, flags...)...)
		dev.Env = append(os.Environ(), "PICKET_CERTS=on-call", "PICKET_MANAGERS=m1:6900") // as the runbook has them set
		dev.Stderr = os.Stderr
		pipe, err := dev.StdoutPipe()
		must(t, err)
		must(t, dev.Start())
		stdout := bufio.NewReader(pipe)
		awaitLine := func(with string) {
			for !strings.Contains(output, with) {
				line, err := stdout.ReadString('\n')
				must(t, err)
				output += line
			}
		}
		if awaitLine("\n"); !strings.HasPrefix(output, "ready") {
			t.Fatalf("the first line is %q", output)
		}

		must(t, dev.Process.Signal(syscall.SIGHUP)) // It must be harmless.

		manifest, err := cluster.ReadManifest(dir)
		must(t, err)
		if manifest.Count(cluster.Node) != 5 || manifest.Count(cluster.Manager) != 3 {
			t.Errorf("cluster.json has %+v", manifest)
		}
		store, err := client.Dial(ctx, []string{net.JoinHostPort(host, "7000")}, client.Options{})
		must(t, err)
		defer store.Close()
		replies, err := store.Commit(ctx, client.NewTxn().IncrBy("wallet", 1))
		if err != nil || replies[0].Int() != wantCoins {
			t.Errorf("the wallet has %v (%v), want %d", replies, err, wantCoins)
		}
		locks := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{net.JoinHostPort(host, "7000")}})
		defer locks.Close()
		eventually(t, func(ctx context.Context) error { return locks.Set(ctx, "lock", 1, 100*time.Millisecond).Err() })
		eventually(t, func(ctx context.Context) error { // In a doubt of the time, it would never go.
			if got, err := locks.Get(ctx, "lock").Result(); err != redis.Nil {
				return fmt.Errorf("the lock is %q, %v", got, err)
			}
			return nil
		})
		if len(flags) > 0 {
			awaitLine("writes/s")
		} else { // The next session must still open the folder.
			run(t, clustertest.Binary(t), "settings", "--node-wait=0s", "--managers", manifest.Managers)
		}

		must(t, dev.Process.Signal(stop))
		io.Copy(io.Discard, stdout)
		must(t, dev.Wait())
		for _, p := range manifest.Processes {
			if !filepath.IsAbs(p.Dir) || !filepath.IsAbs(p.Argv[0]) {
				t.Errorf("%s has relative paths in cluster.json", p.Name)
			}
			if syscall.Kill(p.PID, 0) == nil {
				t.Errorf("%s still runs", p.Name)
			}
		}
	}

	session(syscall.SIGTERM, 1)
	for i := range 5 { // It is the next morning.
		lastNight := fmt.Appendf(nil, `{"trusted":%q}`, time.Now().Add(-12*time.Hour).Format(time.RFC3339))
		must(t, os.WriteFile(filepath.Join(dir, fmt.Sprint("n", i+1), "last-time.json"), durable.Seal(lastNight), 0o600))
	}
	session(syscall.SIGINT, 2, "--traffic")
	expectRefusal(t, "holds a cluster that starts at", "dev", "--dir", dir, "--host", host, "--port", "8000")
}

//ci:long
func TestDevExplainsAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1})
	ctx, config, saved := clustertest.Context(t), c.Config(), filepath.Join(t.TempDir(), "backup")
	picket(t, c, "backup", saved)
	restoring, interrupt := context.WithCancel(ctx)
	defer interrupt()
	_, err := backup.Restore(restoring, backup.Options{Managers: c.ManagerAddrs(), Network: c.Access().Network, Parallel: 1,
		Progress: func(p backup.Progress) {
			if p.Stage == "restoring" {
				interrupt()
			}
		}}, saved)
	if err == nil {
		t.Fatal("the restore was not interrupted")
	}
	c.KillAll()

	dev := exec.CommandContext(ctx, clustertest.Binary(t),
		"dev", "--dir", config.Dir, "--host", config.Host, "--chains", "8", "--lease", "2s", "--cache", config.Cache)
	pipe, err := dev.StdoutPipe()
	must(t, err)
	dev.Stderr = dev.Stdout
	must(t, dev.Start())
	defer dev.Wait()
	defer dev.Process.Signal(syscall.SIGINT)
	lines := bufio.NewScanner(pipe)
	awaitLine := func(with string) {
		for !strings.Contains(lines.Text(), with) {
			if !lines.Scan() {
				t.Fatalf("picket dev never said %q", with)
			}
			t.Log(lines.Text())
		}
	}
	awaitLine("run `picket restore` again")
	awaitLine("--managers " + managers(c))
	picket(t, c, "restore", saved)
	awaitLine("ready in")
}
