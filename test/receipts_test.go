package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAReceiptRunsCodeAtItsPlayer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Nodes: 4, TLS: true, Settings: view.Settings{Chains: 4, Replicas: 2}})
	addTenants(t, c, map[string]string{"admin": "~* +@all", "t1": "~t1:* +txn +transfer +eval +evalsha +fcall +@read +@connection +cluster"})
	ctx, admin, store := clustertest.Context(t), dialAs(t, c, "admin"), dialAs(t, c, "t1")
	load := func(days int) {
		const library = "#!lua name=passes\nredis.register_function('extend', function(keys, args) redis.call('HINCRBY', keys[1], args[1], %d) end)"
		must(t, admin.LoadFunctions(ctx, fmt.Sprintf(library, days)))
	}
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
		load(days)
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

	stock := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], TLSConfig: c.Access().TLS, Username: "admin", Password: c.Access().Password})
	defer stock.Close()
	home := ""
	for n := 0; home == ""; n++ { // A stock client's node is the head of some chain.
		if members, err := c.Members(ctx, receipt(n)); err != nil || n > 100 {
			t.Fatal("the first node heads no chain", err)
		} else if members[0] == c.Nodes()[0] {
			home = receipt(n)
		}
	}
	sha, err := stock.ScriptLoad(ctx, "redis.call('INCR', KEYS[1])").Result()
	must(t, err)
	for range 2 {
		eventually(t, func(ctx context.Context) error {
			return stock.Do(ctx, "TRANSFER", home, "bonus", 4, "EVALSHA", sha, 1, wallet).Err()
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
