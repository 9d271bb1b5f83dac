package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type exportCommand struct {
	Location string    `arg:"" help:"The backup's or archive's folder, or s3://bucket/prefix."`
	Match    string    `verbatim:"" default:"*" placeholder:"PATTERN" help:"Print only the keys that match, as for SCAN, such as '*:wallet'."`
	To       time.Time `placeholder:"TIME" help:"Use the archive's last cut before this time, such as 2027-01-05T14:00:00Z, and not its newest."`
	Identity string    `type:"existingfile" placeholder:"FILE" help:"The secret key from age-keygen, for an encrypted backup."`
	Cursors  string    `env:"-" type:"path" placeholder:"FILE" help:"Write to this file where 'picket feed --cursors' goes on from the export, and leave out the players who have been erased since."`
	Partial  bool      `help:"Accept a backup that lacks chains or transfers' outcomes, or with --cursors, one whose later erasures cannot all be read. The exit code is then 3."`
}

func (c *exportCommand) Help() string {
	return "It needs no cluster. The goods of transfers that were under way at the cut come last, in PENDING lines, which a total must count. " +
		"One chain at a time is put together in TMPDIR, encrypted with a key that is only in memory. 'picket import' reads the lines."
}

func (c *exportCommand) Run(ctx context.Context) (err error) {
	if c.Match == "" {
		return errors.New("--match is empty; leave it out to print every key")
	}
	if err := checkCursorsFolder(c.Cursors); err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // A reader that leaves early, as head does, must not keep the temporary files from being removed.
	o := backup.Options{To: c.To, Partial: c.Partial, Parallel: 4, Revived: printErasedSince, ForFeed: c.Cursors != ""}
	if o.Identities, err = readKeys(c.Identity, age.ParseIdentities); err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	bars := newStageBars("chains")
	if !isTerminal(os.Stdout) && isTerminal(os.Stderr) {
		o.Progress = bars.advance
	}
	e, err := backup.Export(ctx, o, c.Location, c.Match, os.Stdout)
	bars.close()
	if err != nil {
		return err
	}
	if err := saveCursors(c.Cursors, e.Cursors, os.Stdout); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "exported %d keys as of %s\n", e.Keys, instant(e.AsOf))
	if e.Transfers > 0 {
		fmt.Fprintf(os.Stderr, "%d transfers were under way. Their goods are in no key, so a total must count the PENDING lines too.\n", e.Transfers)
	}
	if e.CutAt.IsZero() {
		fmt.Fprintln(os.Stderr, "This backup is NOT OF ONE INSTANT, so a total is exact only if no goods moved between players while it was taken.")
	}
	if len(e.Gaps) > 0 {
		fmt.Fprintf(os.Stderr, "The export is PARTIAL:\n%v\n", errors.Join(e.Gaps...))
	}
	if len(e.Gaps) > 0 || e.MissedCut() {
		return exitPartial
	}
	return nil
}

func printErasedSince(tags []string, unlisted error) {
	for _, tag := range tags {
		fmt.Fprintf(os.Stderr, "%q was erased after this cut, and is not left out\n", tag)
	}
	if unlisted != nil {
		fmt.Fprintf(os.Stderr, "Other players may have been erased since, but not all later changes could be read: %v\n", unlisted)
	}
}
