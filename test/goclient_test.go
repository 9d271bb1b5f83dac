package test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

func TestGoClient(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{})
	ctx := clustertest.Context(t)
	store := dial(t, c)
	const wallet, items, owns, name, nothing = "{a}wallet", "{a}items", "{a}owns", "{a}name", "{a}nothing"

	replies, err := store.Commit(ctx, client.NewTxnWithID("first").
		IncrBy(wallet, 100).HIncrBy(items, "sword", 2).HSet(items, "motto", "onward").
		SAdd(owns, "s8", "s9").SRem(owns, "s8").Set(name, "Wren").Do("GETDEL", nothing))
	must(t, err)
	if got := fmt.Sprint(replies); got != "[100 2 1 2 1 OK ]" || !replies[6].IsNil() {
		t.Errorf("replies are %s", got)
	}

	t.Run("reads", func(t *testing.T) {
		for i, read := range [][2]string{
			{fmt.Sprint(store.Get(ctx, name)), "Wren<nil>"},
			{fmt.Sprint(store.Get(ctx, nothing)), "picket: not found"},
			{fmt.Sprint(store.GetInt(ctx, wallet)), "100 <nil>"},
			{fmt.Sprint(store.GetInt(ctx, nothing)), "0 <nil>"},
			{fmt.Sprint(store.MGet(ctx, name, nothing)), "map[{a}name:Wren] <nil>"},
			{fmt.Sprint(store.Exists(ctx, items)), "true <nil>"},
			{fmt.Sprint(store.HGet(ctx, items, "motto")), "onward<nil>"},
			{fmt.Sprint(store.HGetInt(ctx, items, "sword")), "2 <nil>"},
			{fmt.Sprint(store.HMGet(ctx, items, "sword", "axe")), "map[sword:2] <nil>"},
			{fmt.Sprint(store.HGetAll(ctx, items)), "map[motto:onward sword:2] <nil>"},
			{fmt.Sprint(store.HGetAll(ctx, nothing)), "map[] <nil>"},
			{fmt.Sprint(store.HLen(ctx, items)), "2 <nil>"},
			{fmt.Sprint(store.SIsMember(ctx, owns, "s8")), "false <nil>"},
			{fmt.Sprint(store.SMembers(ctx, owns)), "[s9] <nil>"},
			{fmt.Sprint(store.SCard(ctx, owns)), "1 <nil>"},
		} {
			if read[0] != read[1] {
				t.Errorf("read %d is %q, want %q", i, read[0], read[1])
			}
		}
	})

	t.Run("conditions", func(t *testing.T) {
		for _, pair := range [][2]client.Condition{ // One that holds, and one that does not.
			{client.Value(wallet).AtLeast(100), client.Value(wallet).AtLeast(101)},
			{client.Field(items, "sword").AtMost(2), client.Field(items, "sword").AtMost(1)},
			{client.Value(name).Is("Wren"), client.Value(nothing).Is("")},
			{client.Value(nothing).IsNot(""), client.Value(name).IsNot("Wren")},
			{client.FieldCount(items).AtLeast(2), client.MemberCount(owns).AtLeast(2)},
			{client.Exists(items), client.Exists(nothing)},
			{client.Missing(nothing), client.Missing(items)},
			{client.HasMember(owns, "s9"), client.HasMember(owns, "s8")},
			{client.LacksMember(owns, "s8"), client.LacksMember(owns, "s9")},
		} {
			_, err := store.Commit(ctx, client.NewTxn().Require(pair[0]).Require(pair[1]))
			if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Step != 1 {
				t.Errorf("%v: got %v, want a refusal of the second", pair, err)
			}
		}
	})

	t.Run("a failed Txn says why, and changes nothing", func(t *testing.T) {
		spend := func(t *client.Txn) *client.Txn { return t.DecrBy(wallet, 1) }
		for _, failure := range []struct {
			txn  *client.Txn
			want error
		}{
			{spend(client.NewTxn()).Require(client.Missing(name)), client.ErrRefused},
			{spend(client.NewTxn()).SAdd(items, "x"), client.ErrWrongType},
			{spend(client.NewTxn()).HIncrBy(items, "sword", math.MaxInt64), client.ErrInvalid},
			{spend(client.NewTxn()).Del("{b}"), client.ErrCrossSlot},
			{spend(client.NewTxnWithID("first")), client.ErrIDReused},
			{spend(client.NewTxnWithID("017f22e2-79b0-7cc3-98c4-dc0c0c07398f")), client.ErrIDExpired}, // from 2022
			{client.NewTxn(), client.ErrInvalid},
		} {
			if _, err := store.Commit(ctx, failure.txn); !errors.Is(err, failure.want) {
				t.Errorf("got %v, want %v", err, failure.want)
			}
		}
		expectOnEveryReplica(t, c, wallet, "100")
	})

	t.Run("a Txn in doubt is settled by committing it again", func(t *testing.T) {
		members, err := c.Members(ctx, wallet)
		must(t, err)
		// With the tail and the managers frozen, the head can log a write and never commit it.
		frozen := append(c.Managers(), members[len(members)-1])
		for _, p := range frozen {
			p.Pause()
		}
		credit := client.NewTxn().IncrBy(wallet, 5)
		briefly, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if _, err := store.Commit(briefly, credit); !errors.Is(err, client.ErrInDoubt) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v, want a doubt", err)
		}
		members[0].Kill()
		for _, p := range slices.Backward(frozen) {
			p.Resume()
		}
		_, err = store.Commit(ctx, credit)
		must(t, err)
		expectOnEveryReplica(t, c, wallet, "105")
	})

	store.Close()
	if _, err := store.Get(ctx, name); !errors.Is(err, client.ErrClosed) {
		t.Errorf("a closed client answered %v", err)
	}
}
