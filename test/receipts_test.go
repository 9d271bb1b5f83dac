package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func addUser(t *testing.T, c *cluster.Cluster, args ...string) {
	user := exec.Command(clustertest.Binary(t), append([]string{"user", "--password-stdin"}, args...)...)
	user.Stdin = strings.NewReader(c.Access().Password)
	line, err := user.Output()
	must(t, err)
	path := filepath.Join(filepath.Dir(c.Access().AdminCerts), "users")
	must(t, os.WriteFile(path, append([]byte(readFile(t, path)), line...), 0o600))
	hangUp(t, "reloaded the users", c.Nodes()...)
}

func passesLibrary(days int) string {
	return fmt.Sprintf("#!lua name=passes\nredis.register_function('extend', function(keys, args) redis.call('HINCRBY', keys[1], args[1], %d) end)", days)
}

//ci:long
func TestAReceiptRunsCodeAtItsPlayer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 2, TLS: true, Settings: view.Settings{Chains: 4, Replicas: 2}})
	addUser(t, c, "t1", "txn-only", "--rules", "~t1:*")
	ctx, admin, store := clustertest.Context(t), dialAs(t, c, cluster.Writer), dialAs(t, c, "t1")
	const receipts = 20 // They fall on every chain.
	receipt := func(n int) string { return fmt.Sprintf("t1:{receipt:%d}", n) }
	passes, wallet := []string{"t1:{p:42}:passes"}, "t1:{p:42}:wallet"

	pay := func(n int) *client.Transfer {
		return client.NewTransferWithID(receipt(n), "pay").FCall("extend", passes, "season-9").Do("INCRBY", wallet, "500")
	}
	if err := store.Transfer(ctx, pay(0)); !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "Function not found") {
		t.Errorf("with no library: %v", err)
	}
	for _, days := range []int{30, 1000} { // The second time, each is a repeat.
		must(t, admin.LoadFunctions(ctx, passesLibrary(days)))
		for n := range receipts {
			must(t, store.Transfer(ctx, pay(n)))
		}
	}
	for range 2 {
		must(t, store.Transfer(ctx, client.NewTransferWithID(receipt(7), "refund").Do("DECRBY", wallet, "500")))
	}

	// This one is long enough to run outside the replica's lock.
	const slowTheft = "redis.call('INCR', KEYS[1]) for i = 1, 500000 do end redis.call('SET', 't2:{p:42}:wallet', 1)"
	err := store.Transfer(ctx, client.NewTransfer(receipt(0)).Eval(slowTheft, []string{wallet}))
	if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "ACL failure in script") {
		t.Errorf("writing another tenant's key: %v", err)
	}

	stock := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], TLSConfig: c.Access().TLS, Username: cluster.Writer, Password: c.Access().Password})
	defer stock.Close()
	var sha string
	eventually(t, func(ctx context.Context) (err error) {
		sha, err = stock.ScriptLoad(ctx, "redis.call('INCR', KEYS[1])").Result()
		return err
	})
	for range 2 {
		eventually(t, func(ctx context.Context) error {
			return stock.Do(ctx, "TRANSFER", receipt(1), "bonus", 4, "EVALSHA", sha, 1, wallet).Err()
		})
		must(t, stock.ScriptFlush(ctx).Err())
	}

	if coins, err := store.GetInt(ctx, wallet); coins != 500*(receipts-1)+1 {
		t.Errorf("the player has %d coins: %v", coins, err)
	}
	if days, err := store.HGetInt(ctx, passes[0], "season-9"); days != 30*receipts {
		t.Errorf("the pass has %d days: %v", days, err)
	}
}

//ci:long
func TestAPendingFunctionOutlastsItsLibraryAndItsHead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, twoChains)
	ctx, store := clustertest.Context(t), dial(t, c)
	must(t, store.LoadFunctions(ctx, passesLibrary(30)))
	gift := leavePending(t, clustertest.Binary(t), c)
	if c.ChainOf(gift.home) != 0 {
		t.Fatal("the libraries' chain is down")
	}
	passes := gift.away + "passes"
	pay := client.NewTransferWithID(gift.home, "pay").FCall("extend", []string{passes}, "season-9")
	must(t, store.StartTransfer(ctx, pay))
	must(t, store.LoadFunctions(ctx, passesLibrary(1000)))

	members, err := c.Members(ctx, gift.home)
	must(t, err)
	members[0].Kill()
	for _, p := range c.Nodes() {
		if !p.Running() {
			must(t, p.Start())
		}
	}
	must(t, store.Transfer(ctx, pay))
	if days, err := store.HGetInt(ctx, passes, "season-9"); days != 30 {
		t.Errorf("the pass has %d days: %v", days, err)
	}
}
