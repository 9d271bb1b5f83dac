package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/top"
)

// addTenants gives each the cluster's one password.
func addTenants(t *testing.T, c *cluster.Cluster, rules map[string]string) {
	path := filepath.Join(filepath.Dir(c.Access().AdminCerts), "users")
	users := readFile(t, path)
	for name, rules := range rules {
		user := exec.Command(clustertest.Binary(t), "user", name, "--rules", rules, "--password-stdin")
		user.Stdin = strings.NewReader(c.Access().Password)
		line, err := user.Output()
		must(t, err)
		users += string(line)
	}
	must(t, os.WriteFile(path, []byte(users), 0o600))
	hangUp(t, "reloaded the users", c.Nodes()...)
}

func dialAs(t *testing.T, c *cluster.Cluster, user string) (store *client.Client) {
	eventually(t, func(context.Context) (err error) {
		store, err = client.Dial(clustertest.Context(t), c.NodeAddrs(), client.Options{TLS: c.Access().TLS, Username: user, Password: c.Access().Password})
		return err
	})
	t.Cleanup(store.Close)
	return store
}

func TestTwoTitlesShareACluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{TLS: true})
	addTenants(t, c, map[string]string{ // They share tags, which each must name to get the feed.
		"t1": "~t1:{p:1}* ~t1:{p:2}* +@all -tagerase",
		"t2": "-@all ~t2:{p:1}* ~t2:{p:2}* ~t2:{guild}* +txn +transfer +@read +@connection +cluster",
	})
	expectRefusal(t, "no channels", "user", "t3", "--rules", "~t3:* &news")
	ctx := clustertest.Context(t)
	stores := map[string]*client.Client{"t1": dialAs(t, c, "t1"), "t2": dialAs(t, c, "t2")}
	for range 2 {
		for title, store := range stores {
			ann, bob := title+":{p:1}:wallet", title+":{p:2}:wallet"
			_, err := store.Commit(ctx, client.NewTxnWithID("pay").IncrBy(ann, 10))
			must(t, err)
			must(t, store.Transfer(ctx, client.NewTransferWithID(ann, "gift").Give(ann, bob, 3)))
			if left, err := store.GetInt(ctx, ann); left != 7 {
				t.Errorf("%s has %d, %v", ann, left, err)
			}
		}
	}
	theft := client.NewTransfer("t2:{p:1}").Give("t1:{p:2}:wallet", "t2:{p:1}:wallet", 1)
	if err := stores["t2"].Transfer(ctx, theft); !errors.Is(err, client.ErrDenied) {
		t.Errorf("taking from the other title gave %v", err)
	}

	// feed returns each entry's user and outcome.
	feed := func(user string) (entries []string) {
		cmd := exec.CommandContext(ctx, clustertest.Binary(t), "feed", "--once", "--from", "oldest", "--addr", c.NodeAddrs()[0], "--tls-ca", c.Access().CAFile, "--user", user)
		cmd.Env = append(os.Environ(), "PICKET_PASSWORD="+c.Access().Password)
		out, err := cmd.Output()
		must(t, err)
		for line := range strings.Lines(string(out)) {
			var entry struct {
				User     string
				Requests []struct{ Outcome string }
			}
			must(t, json.Unmarshal([]byte(line), &entry))
			entries = append(entries, fmt.Sprint(entry.User, entry.Requests))
		}
		slices.Sort(entries)
		return entries
	}
	var all []string
	for _, title := range []string{"t1", "t2"} {
		own := []string{title + "[{DELIVERED}]", title + "[{DONE}]", title + "[{OK}]", title + "[{PENDING}]"}
		if got := feed(title); !slices.Equal(got, own) {
			t.Errorf("%s's feed has %v, want %v", title, got, own)
		}
		all = append(all, own...)
	}
	if got := feed(cluster.Reader); !slices.Equal(got, all) {
		t.Errorf("the whole feed has %v, want %v", got, all)
	}
	picket(t, c, "verify")
	expectBusiest(t, c, "t2", stores["t2"])
}

func TestTheRawFeedHidesReceiptsFromAUserWhoMayNotReadThem(t *testing.T) {
	t.Parallel()
	config := threeNodes(1)
	config.TLS = true
	c := clustertest.Start(t, config)
	addTenants(t, c, map[string]string{"shop": "~* +@all", "clerk": "%R~* +picket|feed +@connection"})
	as := func(user string) *redis.Client {
		conn := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0], TLSConfig: c.Access().TLS, Username: user, Password: c.Access().Password})
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// Only the reply, and so only the receipt, has the two halves together.
	awaitAnswer(t, as("shop"), "[OK adalovelace]", "TXN {p} id 3 SET {p} ada 4 EVAL return(redis.call('GET',KEYS[1])..'lovelace') 1 {p}")
	for user, want := range map[string]bool{"shop": true, "clerk": false} {
		conn, page := as(user), ""
		eventually(t, func(ctx context.Context) error {
			if page = fmt.Sprint(conn.Do(ctx, "PICKET", "FEED", 0, "OLDEST", "RAW").Result()); !strings.Contains(page, "{p}") {
				return fmt.Errorf("%s has yet to see the write in %q", user, page)
			}
			return nil
		})
		if strings.Contains(page, "adalovelace") != want {
			t.Errorf("%s got %q", user, page)
		}
	}
}

// expectBusiest has one client pull a large value, which `picket top` must then name.
func expectBusiest(t *testing.T, c *cluster.Cluster, user string, store *client.Client) {
	key := user + ":{guild}:<b>roster"
	_, err := store.Commit(clustertest.Context(t), client.NewTxn().HSet(key, "all", strings.Repeat("v", 500_000)))
	must(t, err)
	eventually(t, func(ctx context.Context) error {
		if _, err := store.HGetAll(ctx, key); err != nil {
			return err
		}
		var report top.Report
		must(t, json.Unmarshal([]byte(picket(t, c, "top", "--once", "--json")), &report))
		for kind, name := range map[top.Kind]string{top.Keys: key, top.Users: user, top.Commands: "hgetall"} {
			if rows := report.Rows[kind]; len(rows) == 0 || rows[0].Name != name {
				return fmt.Errorf("the busiest %s are %v", kind, rows)
			}
		}
		return nil
	})
}
