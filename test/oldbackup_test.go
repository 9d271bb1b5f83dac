package test

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// oldBackup was written by commit b028ebb, and every later release must restore it.
// Never write it again, or change the data below: give a new format a backup of its own.
const oldBackup = "testdata/backup-b028ebb"

const oldChains = 3

// oldData is what oldBackup holds, once oldRequests have run.
func oldData() (texts map[string]string, hashes map[string]map[string]string, sets map[string][]string) {
	var save strings.Builder
	for i := 0; save.Len() < 70_000; i++ { // No two parts are alike, so one out of place shows.
		fmt.Fprintf(&save, "%d,", i)
	}
	texts = map[string]string{"empty": "", "bytes\x00\xff": "\x00\r\n\xff", "save": save.String(), strings.Repeat("k", 1024): "the longest key"}
	hashes = map[string]map[string]string{"small hash": {"": "no name", "no value": "", "long": save.String()[:5000]}, "large hash": {}}
	sets = map[string][]string{"small set": {"", "a", "\x00\xff"}}
	for i := range 600 {
		hashes["large hash"][fmt.Sprint("f", i)] = fmt.Sprint(i * i)
		sets["large set"] = append(sets["large set"], fmt.Sprint("m", i))
	}
	for n := range oldPlayers {
		texts[player(n)+":wallet"] = fmt.Sprint(200 + n)
		hashes[player(n)+":inventory"] = map[string]string{"sword": "1"}
		sets[player(n)+":entitlements"] = []string{"season-9"}
	}
	return texts, hashes, sets
}

const oldPlayers = 6

// oldRequest is a TXN with its first reply, as go-redis gives it. An error is its text.
type oldRequest struct {
	key, id string
	steps   []string
	reply   any
}

func (r oldRequest) words() []any {
	words := []any{"TXN", r.key, r.id}
	for _, step := range r.steps {
		words = append(words, len(strings.Fields(step)))
		for word := range strings.FieldsSeq(step) {
			words = append(words, word)
		}
	}
	return words
}

func (r oldRequest) expect(t *testing.T, conn *redis.Client) {
	t.Helper()
	reply, err := conn.Do(t.Context(), r.words()...).Result()
	if err != nil {
		reply = err.Error()
	}
	if !reflect.DeepEqual(reply, r.reply) {
		t.Errorf("%v gives %#v, want %#v", r.words(), reply, r.reply)
	}
}

// uuidAt makes a UUIDv7 of a given time.
func uuidAt(at time.Time) string {
	return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", at.UnixMilli()>>16, at.UnixMilli()&0xffff)
}

// oldTime is shortly before oldBackup was taken.
var oldTime = time.Date(2027, time.January, 5, 7, 0, 0, 0, time.UTC)

// oldRequests would each give another reply, or change the data, if they ran a second time.
func oldRequests() (requests []oldRequest) {
	for n := range oldPlayers {
		p := player(n)
		buy := []string{"REQUIRE GE 300 GET " + p + ":wallet", "DECRBY " + p + ":wallet 300", "HINCRBY " + p + ":inventory sword 1"}
		requests = append(requests,
			oldRequest{p, "too-early", []string{"REQUIRE GE 1 GET " + p + ":wallet", "DEL " + p + ":wallet"}, "REFUSED step 1: REQUIRE GE on GET does not hold"},
			oldRequest{p, fmt.Sprint("receipt-", n), []string{fmt.Sprintf("INCRBY %s:wallet %d", p, 500+n)}, []any{int64(500 + n)}},
			oldRequest{p, uuidAt(oldTime), buy, []any{"OK", int64(200 + n), int64(1)}},
			oldRequest{p, "gift", []string{"SET " + p + ":code x GET", "GETDEL " + p + ":code", "SADD " + p + ":entitlements season-9"}, []any{nil, "x", int64(1)}})
	}
	return requests
}

//ci:long
func TestRestoreAnOldReleasesBackup(t *testing.T) { restoreOldBackup(t, oldChains) }

//ci:long
func TestRestoreAnOldReleasesBackupIntoOtherChains(t *testing.T) { restoreOldBackup(t, oldChains-1) }

func restoreOldBackup(t *testing.T, chains int) {
	t.Parallel()
	// The retention reaches back to before the backup, so no ID expires however late this runs.
	retention := max(time.Since(oldTime), 0).Round(time.Hour) + 30*24*time.Hour
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: chains, Replicas: 3, RequestRetention: retention}})
	picket(t, c, "restore", oldBackup)
	conn := redis.NewClient(&redis.Options{Addr: c.NodeAddrs()[0]})
	defer conn.Close()
	expectOldData(t, c, conn)

	for _, r := range oldRequests() {
		r.expect(t, conn)
	}
	for id, prefix := range map[string]string{"receipt-0": "IDREUSED", uuidAt(oldTime.AddDate(0, 0, -7)): "IDEXPIRED"} {
		if err := conn.Do(t.Context(), "TXN", player(0), id, 2, "INCR", player(0)+":wallet").Err(); !redis.HasErrorPrefix(err, prefix) {
			t.Errorf("the ID %s gives %v, want %s", id, err, prefix)
		}
	}

	c.KillAll()
	must(t, c.StartAll())
	awaitWhole(t, c)
	expectOldData(t, c, conn)
	picket(t, c, "verify")
}

// expectOldData reads each collection whole, by its count, and a member at a time, since those use different rows.
func expectOldData(t *testing.T, c *cluster.Cluster, conn *redis.Client) {
	t.Helper()
	ctx := clustertest.Context(t)
	texts, hashes, sets := oldData()
	store := dial(t, c) // It retries, so it also waits until each chain serves.
	for key, want := range texts {
		if got, err := store.Get(ctx, key); err != nil || got != want {
			t.Errorf("%.20q is %.20q, of %d bytes: %v", key, got, len(got), err)
		}
	}
	for key, want := range hashes {
		got, err := store.HGetAll(ctx, key)
		if count := conn.HLen(ctx, key); err != nil || !maps.Equal(got, want) || count.Val() != int64(len(want)) {
			t.Errorf("%s differs: it has %d fields (%v), and %v", key, len(got), err, count)
		}
		for field, value := range want {
			if got, err := store.HGet(ctx, key, field); err != nil || got != value {
				t.Fatalf("%s has %.20q for %q: %v", key, got, field, err)
			}
		}
	}
	for key, want := range sets {
		got, err := store.SMembers(ctx, key)
		slices.Sort(got)
		slices.Sort(want)
		if count := conn.SCard(ctx, key); err != nil || !slices.Equal(got, want) || count.Val() != int64(len(want)) {
			t.Errorf("%s differs: it has %d members (%v), and %v", key, len(got), err, count)
		}
		for _, member := range want {
			if has, err := store.SIsMember(ctx, key, member); !has {
				t.Fatalf("%s lacks %q: %v", key, member, err)
			}
		}
	}
	keys := int64(0)
	for _, node := range c.Nodes() {
		head := direct(c, node)
		size, err := head.DBSize(ctx).Result()
		must(t, err)
		keys += size
		head.Close()
	}
	if want := len(texts) + len(hashes) + len(sets); keys != int64(want) {
		t.Errorf("the cluster has %d keys, want %d", keys, want)
	}
}

// Format 2 added deadlines, streams and transfers. Its backup has the effects of the first two requests
// below, on a wallet of 9, and a bonus that ran out five seconds after it was taken. Never write it again either.
func TestRestoreABackupOfFormat2(t *testing.T) { restoreFormat2(t, 1) }

func TestRestoreABackupOfFormat2IntoMoreChains(t *testing.T) { restoreFormat2(t, 3) }

func restoreFormat2(t *testing.T, chains int) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Managers: 1, Settings: view.Settings{Chains: chains, Replicas: 3}})
	picket(t, c, "restore", "testdata/backup-format-2")
	conn := plain(t, c)
	const far = "64060588800000"
	for _, r := range []struct{ request, reply string }{
		{"TXN {p} order-1 5 SET {p}:pass gold PXAT " + far + " 6 HSET {p}:rentals kart 1 boat 1 " +
			"6 HPEXPIREAT {p}:rentals " + far + " FIELDS 1 kart 5 XADD {p}:ledger 7-1 coins -300", "[OK 2 [1] 7-1]"},
		{"TRANSFER {a} gift-1 4 GIVE {a}:wallet {b}:wallet 4", "DONE"},
		{"GET {a}:wallet", "5"},
		{"GET {b}:wallet", "4"},
		{"PEXPIRETIME {p}:pass", far},
		{"HPEXPIRETIME {p}:rentals FIELDS 2 kart boat", "[" + far + " -1]"},
		{"XRANGE {p}:ledger - +", "[[7-1 [coins -300]]]"},
		{"EXISTS {p}:bonus", "0"},
	} {
		var words []any
		for word := range strings.FieldsSeq(r.request) {
			words = append(words, word)
		}
		eventually(t, func(ctx context.Context) error {
			if reply, err := conn.Do(ctx, words...).Result(); fmt.Sprint(reply) != r.reply {
				return fmt.Errorf("%s gives %v (%v), want %s", r.request, reply, err, r.reply)
			}
			return nil
		})
	}
}
