package test

import (
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
)

const shopsDay = `large receipts paid: 12 of 12
small receipts paid: 12 of 12
paid again to another player: 0 of 12
refunds, of four receipts asked for twice: 4 of 8
hats sold, of 20 at two each: 20 of 36
gifts sent: 12 of 12
gifts opened: 6 of 6
bids made: 12 of 12
crowns sold: 1 of 1
crowns sold again: 0 of 1
refunds of spent coins: 0 of 1
chargebacks of spent coins: 2 of 2
chargebacks of refunded receipts: 0 of 2
gifts and bids given back: 17
players with the grant: 12
players with the grant: 12
`

const shopsBooks = `auction: -21
chargeback: -2000
grant: 300
move: 0
payment: 14400
purchase: -2000
refund: -800
in 13 wallets: 9879
the books add up
`

// Each language's shop plays its day while a node dies. Then the whole cluster goes, and the shop closes its books from the archive.
//
//ci:long
func TestShopsCloseTheirBooksFromTheArchive(t *testing.T) {
	t.Parallel()
	packages := installPackages(t)
	for _, language := range languages {
		t.Run(language, func(t *testing.T) {
			c := clustertest.Start(t, cluster.Config{Nodes: 4, Settings: view.Settings{Replicas: 3}})
			binary, archive := clustertest.Binary(t), filepath.Join(c.Config().Dir, "archive")
			archiver := exec.CommandContext(t.Context(), binary, "archive", archive, "--every=300ms", "--managers", managers(c))
			must(t, archiver.Start())
			defer archiver.Wait()
			defer archiver.Process.Kill()
			eventually(t, func(context.Context) error {
				if cuts, _ := filepath.Glob(filepath.Join(archive, "cuts", "*.json")); len(cuts) == 0 {
					return errors.New("the archive has no cut")
				}
				return nil
			})
			members, err := c.Members(clustertest.Context(t), "{escrow}")
			must(t, err)

			opened := time.Now()
			day := watchProgram(t, packages.program(language, "day", c.NodeAddrs()...))
			day.awaitSaid(t, "large receipts paid: 12 of 12", 1)
			members[0].Kill()
			if said := day.finish(t); said != shopsDay {
				t.Errorf("the shop said:\n%swant:\n%s", said, shopsDay)
			}
			period := []string{"feed", archive, "--since", opened.Format(time.RFC3339Nano), "--until", time.Now().Add(time.Second).Format(time.RFC3339Nano)}
			eventually(t, func(ctx context.Context) error { // It fails until the archive covers the period.
				if said, err := exec.CommandContext(ctx, binary, period...).CombinedOutput(); err != nil {
					return errors.New(string(said))
				}
				return nil
			})
			archiver.Process.Kill()
			c.KillAll()

			feed := run(t, binary, period...)
			closeBooks := func(feed string) (string, error) {
				argv := packages.program(language, "books")
				books := exec.CommandContext(clustertest.Context(t), argv[0], argv[1:]...)
				books.Stdin = strings.NewReader(feed)
				said, err := books.CombinedOutput()
				return string(said), err
			}
			if said, err := closeBooks(feed); err != nil || said != shopsBooks {
				t.Errorf("the books (%v) are:\n%swant:\n%s", err, said, shopsBooks)
			}
			if said, err := closeBooks(strings.Replace(feed, `"coins","25"`, `"coins","26"`, 1)); err == nil || !strings.Contains(said, "but its ledger says") {
				t.Errorf("with a wrong line, the books (%v) are:\n%s", err, said)
			}
			expectShopsGoods(t, run(t, binary, "export", archive))
		})
	}
}

// expectShopsGoods counts the goods in an export, without the shop's help.
func expectShopsGoods(t *testing.T, export string) {
	type goods struct{ coins, held, hats, mostHats, crowns int }
	var got goods
	for line := range strings.Lines(export) {
		var words []string
		must(t, json.Unmarshal([]byte(line), &words))
		switch {
		case words[0] == "SET" && strings.HasSuffix(words[1], ":wallet"):
			coins, _ := strconv.Atoi(words[2])
			got.coins += coins
			if strings.Contains(words[1], "{escrow}") {
				got.held = coins
			}
		case words[0] == "HSET" && strings.HasSuffix(words[1], ":inventory"):
			for i := 2; i < len(words); i += 2 {
				count, _ := strconv.Atoi(words[i+1])
				if strings.HasPrefix(words[i], "hat") {
					got.hats, got.mostHats = got.hats+count, max(got.mostHats, count)
				} else {
					got.crowns += count
				}
			}
		}
	}
	if want := (goods{coins: 9879, held: 5, hats: 20, mostHats: 2, crowns: 1}); got != want {
		t.Errorf("the export has %+v, want %+v", got, want)
	}
}
