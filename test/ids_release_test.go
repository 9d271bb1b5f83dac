package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// These two players share a slot, as do their keys that have no braces.
const playerOfSlot, slotMate = "{p:42}", "{p:14039}"

// spendIDs uses five IDs for a player, each in a way that leaves another form of receipt.
func (k *keepsake) spendIDs(p string, ids []string) {
	k.t.Helper()
	other := map[string]string{playerOfSlot: slotMate, slotMate: playerOfSlot}[p]
	for i, txn := range [][2]string{
		{"[", "3 INCRBY " + p + "wallet 10"},
		{"[", "2 INCR " + strings.Trim(p, "{}")},
		{"REFUSED", "5 REQUIRE GE 1000000 GET " + p + "wallet"},
	} {
		first := k.write(txn[0], "TXN "+p+" "+ids[i]+" "+txn[1])
		k.questions = append(k.questions, first, question{wordsOf("TXN " + other + " " + ids[i] + " " + txn[1]), first.answer})
	}
	k.note("DONE", "TRANSFER "+p+" "+ids[3]+" 4 GIVE "+p+"wallet {friend}wallet 1")
	k.note("REFUSED", "TRANSFER "+p+" "+ids[4]+" 4 GIVE {friend}wallet "+p+"wallet 1000000")
}

// Each release must read what the other has stored of an ID, and the upgrade must free none for its own tag (W10).
//
//ci:long
func TestRequestIDsOutlastARollBackAndAnUpgrade(t *testing.T) {
	t.Parallel()
	last, this := clustertest.ReleaseBinary(t, lastRelease), clustertest.Binary(t)
	c := clustertest.StartRelease(t, releaseOfFormat8, cluster.Config{Managers: 1, Nodes: 3, Settings: view.Settings{Chains: 2, Replicas: 3}})
	k := &keepsake{t: t, conn: plain(t, c)}
	newIDs := func(name string) (ids []string) {
		for i := range 10 {
			if ids = append(ids, fmt.Sprint(name, i)); i >= 5 {
				ids[i] = uuidAt(time.Now().Add(time.Duration(i) * time.Millisecond))
			}
		}
		return ids
	}
	spend := func(p string, ids []string) []string {
		t.Helper()
		for five := range slices.Chunk(ids, 5) {
			k.spendIDs(p, five)
		}
		return ids
	}
	erase := func(id string) {
		t.Helper()
		k.write("[OK]", "TXN {gone} "+id+" 3 SET {gone}mail ann@example")
		k.write("[", "TAGERASE {gone}")
		k.note("IDERASED applied", "TXN {gone} "+id+" 3 SET {gone}mail ann@example")
	}
	// A repeat that ran would show in a balance.
	check := func(rounds int) {
		t.Helper()
		k.expectIn(t, c)
		balances := fmt.Sprintf("[%d %d %d %d]", 18*3, 2*3, 18*(rounds-3), 2*(rounds-3))
		if rounds <= 3 {
			balances = fmt.Sprintf("[%d %d <nil> <nil>]", 18*rounds, 2*rounds)
		}
		k.write(balances, "MGET {p:42}wallet p:42 {p:14039}wallet p:14039")
		k.write(fmt.Sprint(2*rounds), "GET {friend}wallet")
		asked := map[string]bool{} // The first question of each request has its own tag for the routing key.
		for _, q := range k.questions {
			if request := fmt.Sprint(q.words[2:]); !asked[request] {
				asked[request] = true
				k.write(q.answer, "OUTCOME", q.words[1], q.words[2])
			}
		}
	}

	before := spend(playerOfSlot, newIDs("before"))
	erase("before")
	restartOn(t, c, this)
	check(1)
	between := spend(playerOfSlot, newIDs("between"))
	erase("between")

	restartOn(t, c, last)
	check(2)
	spend(playerOfSlot, newIDs("back"))
	erase("back")

	restartOn(t, c, this)
	check(3)
	picket(t, c, "upgrade")
	awaitAnswer(t, k.conn, "[1]", "TXN "+slotMate+" "+before[0]+" 2 INCR "+slotMate+"visits") // once its head has heard
	spend(slotMate, between)
	k.write("IDREUSED applied", "TXN "+playerOfSlot+" "+before[0]+" 3 INCRBY "+playerOfSlot+"wallet 11")
	k.write("IDREUSED refused", "TXN "+playerOfSlot+" "+before[2]+" 3 INCRBY "+playerOfSlot+"wallet 11")
	check(4)
	restartOn(t, c, this)
	check(4)
	picket(t, c, "verify")

	// The release of format 8 did not record whose a transfer was, so the other player must not hear that they have paid.
	ctx := clustertest.Context(t)
	store, err := client.Dial(ctx, c.NodeAddrs(), client.Options{})
	must(t, err)
	defer store.Close()
	_, err = store.Commit(ctx, client.NewTxnWithID(before[3]).IncrBy(slotMate+"wallet", 1))
	if !errors.Is(err, client.ErrIDReused) || errors.Is(err, client.ErrFirstApplied) {
		t.Errorf("another player's ID gives %v", err)
	}
}
