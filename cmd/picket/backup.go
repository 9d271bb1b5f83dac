package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/sys/textfile"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// copyFlags are shared by backup and archive.
type copyFlags struct {
	adminFlags
	Location string `arg:"" help:"A folder, or s3://bucket/prefix."`
	// EncryptTo gains safety. An encrypted backup to S3 ran at 62 MB/s, and a plain one to a folder at 89; the cipher's own part was not
	// measured (journal/backup.md). It is off since a lost key loses the backup. Turn it on if others can read the location.
	EncryptTo string        `type:"existingfile" placeholder:"FILE" help:"Encrypt to the public keys in this file, from 'age-keygen -y'."`
	Rate      cli.ByteSize  `default:"200MiB" help:"The most to copy in a second, from all nodes together."`
	Parallel  int           `default:"4" help:"Chains to copy at a time."`
	Hold      time.Duration `default:"50ms" help:"The longest that writes may be held for a cut, beyond what the distance between regions needs. One that takes longer is given up, and tried again."`
}

func (f copyFlags) run(work func(backup.Options) (*backup.Manifest, error)) (*backup.Manifest, error) {
	return withBars(f.adminFlags, f.Parallel, f.Rate, func(o backup.Options) (_ *backup.Manifest, err error) {
		o.Hold = f.Hold
		if o.Recipients, err = readKeys(f.EncryptTo, age.ParsePostQuantumRecipients); err != nil {
			return nil, fmt.Errorf("--encrypt-to: %w", err)
		}
		return work(o)
	})
}

// readKeys returns none if there is no path.
func readKeys[Key any](path string, parse func(io.Reader) ([]Key, error)) ([]Key, error) {
	if path == "" {
		return nil, nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	return parse(bytes.NewReader(text))
}

type backupCommand struct {
	copyFlags
	Partial   bool `help:"Leave out any chain that cannot be read, and do without a cut if none can be had, rather than fail. The exit code is then 3."`
	SpareRows bool `env:"-" help:"With --partial, go on though one chain of a split or merge is down. The other's copy of its rows may have players who were erased."`
}

func (c *backupCommand) Help() string {
	return "The location must be new or empty, or have a backup that was stopped, which is then carried on. The backup is the whole cluster at one instant, with its request IDs. The cluster serves meanwhile."
}

func (c *backupCommand) Run(ctx context.Context) error {
	m, err := c.run(func(o backup.Options) (*backup.Manifest, error) {
		o.Partial, o.SpareRows = c.Partial, c.SpareRows
		return backup.Take(ctx, o, c.Location)
	})
	if err != nil {
		return err
	}
	return describeBackup(c.Location+" holds", m)
}

type archiveCommand struct {
	copyFlags
	Every       time.Duration `default:"30s" help:"The time between cuts, which are the instants that can be restored."`
	RecentEvery time.Duration `default:"1s" help:"How often to store the changes since the last cut. That much of a chain goes with it, if it loses every disk. 0 for never."`
}

func (c *archiveCommand) Help() string {
	return "It takes a backup if the location has none, and then adds every change to it until it is stopped. Started again, it goes on from its last cut. " +
		"On SIGHUP it reloads --certs."
}

func (c *archiveCommand) Run(ctx context.Context) error {
	_, err := c.run(func(o backup.Options) (*backup.Manifest, error) {
		return nil, backup.Archive(ctx, o, c.Location, backup.Archiving{
			Every: c.Every, RecentEvery: c.RecentEvery,
			Began: func(m *backup.Manifest) { describeBackup("going on from", m) },
			Added: func(cut backup.Cut) {
				fmt.Printf("cut at %s: %.1f MB more\n", instant(cut.At), float64(cut.Stored())/1e6)
			},
			Missed: func(err error) { fmt.Fprintf(os.Stderr, "no cut at %s: %v\n", instant(time.Now()), err) },
		})
	})
	return err
}

// instant is exact enough to be given back as --to.
func instant(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// describeBackup prints what a backup holds. It returns exitPartial if that lacks a cut, or chains, which it prints too.
func describeBackup(lead string, m *backup.Manifest) error {
	plain, stored := m.Bytes()
	content := fmt.Sprintf("%.1f MB stored in %.1f MB, as of the cut at %s", float64(plain)/1e6, float64(stored)/1e6, instant(m.CutAt))
	if m.CutAt.IsZero() {
		content = fmt.Sprintf("%.1f MB, with every write acknowledged before %s, but NOT OF ONE INSTANT", float64(plain)/1e6, instant(m.Began))
	}
	missing := m.Missing()
	if len(missing) == 0 {
		fmt.Printf("%s backup %s: %d chains, %s\n", lead, m.ID(), m.ChainCount(), content)
		if m.MissedCut() {
			return exitPartial
		}
		return nil
	}
	fmt.Printf("%s PARTIAL backup %s: only %d of %d chains, %s\n", lead, m.ID(), m.ChainCount()-len(missing), m.ChainCount(), content)
	for _, id := range missing {
		slots, _ := m.SlotsOf(id)
		fmt.Printf("  It lacks chain %d (slots %v): %s\n", id, slots, m.Chains[id].Missing)
	}
	fmt.Println("A restore leaves those chains sealed, but for those that --empty names: their keys are then gone, and their request IDs other than UUIDv7s can be applied again.")
	return exitPartial
}
