package backup_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// B9
//
//ci:long
func TestASplitKeepsWhatAPlayersRestoreHasListed(t *testing.T) {
	const ann, cat, bob, dan = "{b}coins", "{c}coins", "{a}coins", "{d}coins" // The split takes Bob and Dan.
	ctx, s := clustertest.Context(t), startInPairs(t, 1)
	s.commit(client.NewTxn().Set(ann, "100"))
	s.commit(client.NewTxn().Set(cat, "100"))
	dir := s.backUp()
	must(t, errors.Join(s.store.Transfer(ctx, gift("from-ann", ann, bob, 1)), s.store.Transfer(ctx, gift("to-dan", cat, dan, 1))))
	for _, player := range []string{ann, dan} {
		_, err := backup.RestoreTag(ctx, s.options(), dir, player)
		must(t, err)
	}
	must(t, s.store.Transfer(ctx, gift("later", ann, bob, 1)))
	s.reshape(2, func() {})
	s.loseOnly(0)

	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, nil)
	must(t, err)
	got := map[string][2]bool{}
	for _, c := range mended.Crossings {
		got[c.ID] = [2]bool{c.SameRestored, c.OtherRestored}
	}
	if want := map[string][2]bool{"from-ann": {true, false}, "to-dan": {false, true}, "later": {}}; !maps.Equal(got, want) {
		t.Errorf("it lists %+v", mended.Crossings)
	}
}

// B7. The gift ran within the first cluster's chain 0, and the second cluster's chain 0 has never had a transfer.
//
//ci:long
func TestNoTransferOfAnEarlierClusterIsListed(t *testing.T) {
	const ann, bob = "{b}coins", "{c}coins" // Of four chains, they are in the first two.
	s := startInPairs(t, 1)
	s.commit(client.NewTxn().Set(ann, "100"))
	must(t, s.store.Transfer(clustertest.Context(t), gift("gift", ann, bob, 1)))
	dir := s.backUp()
	s.KillAll()

	s = startInPairs(t, 2)
	_, err := backup.Restore(clustertest.Context(t), s.options(), dir)
	must(t, err)
	dir = s.backUp()
	eventually(t, "the managers have heard that the restore is over", func() bool {
		_, err := s.picket("chain", "split", "0")
		return err == nil
	})
	s.reshape(3, func() {})
	s.loseOnly(0)
	mended, err := backup.RestoreChain(clustertest.Context(t), s.options(), dir, 0, nil)
	must(t, err)
	s.expectUndone(mended, nil)
	s.expectNumber(ann, 99)
	s.expectNumber(bob, 1)
}

// outdated is ignorant, with refusals in the very words of a release that lacks the action.
type outdated struct{ ignorant }

func (o outdated) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := o.ignorant.Dial(ctx, addr)
	return outdatedConn{conn, o.action}, err
}

type outdatedConn struct {
	net.Conn
	action string
}

func (c outdatedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	return copy(b, bytes.ReplaceAll(b[:n], []byte(strings.ToUpper(c.action)), []byte(c.action))), err
}

func TestACheckSaysThatAnErasedPlayerCannotBeRestored(t *testing.T) {
	s := start(t, withChains(1))
	s.commit(client.NewTxn().Set(anns, "100"))
	dir, check := s.backUp(), s.options()
	check.DryRun = true
	_, err := backup.RestoreTag(clustertest.Context(t), check, dir, anns)
	must(t, err)
	_, err = s.store.EraseTag(clustertest.Context(t), anns)
	must(t, err)
	for range 2 {
		_, err = backup.RestoreTag(clustertest.Context(t), check, dir, anns)
		expectError(t, err, "erased since")
		check.Network = outdated{ignorant{check.Network, "check-tag"}}
	}
}

// unanswered is ignorant, but breaks the connection in place of a refusal.
type unanswered struct{ ignorant }

func (u unanswered) Dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := u.Network.Dial(ctx, addr)
	return unansweredConn{conn, u.action}, err
}

type unansweredConn struct {
	net.Conn
	action string
}

func (c unansweredConn) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(c.action)) {
		c.Close()
	}
	return c.Conn.Write(b)
}

//ci:long
func TestAPartialCheckListsThoughItCannotAskAboutErasures(t *testing.T) {
	s := start(t, withChains(1))
	s.commit(client.NewTxn().Set(anns, "100"))
	dir, check := s.backUp(), s.options()
	must(t, s.store.Transfer(clustertest.Context(t), gift("gift", anns, "{b}coins", 1)))
	check.DryRun, check.Partial, check.Network = true, true, unanswered{ignorant{check.Network, "check-tag"}}
	mended, err := backup.RestoreTag(t.Context(), check, dir, anns)
	must(t, err)
	s.expectUndone(mended, map[string]string{"gift": "home"})
	expectError(t, mended.Unlisted, "whether the player has been erased")
}
