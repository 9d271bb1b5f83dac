package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// archiveFeedFlags are for reading the feed from an archive.
type archiveFeedFlags struct {
	Location string    `arg:"" optional:"" offline:"" help:"Read this archive, a folder or s3://bucket/prefix, and no cluster."`
	Since    time.Time `env:"-" placeholder:"TIME" help:"Start at the archive's last cut before this time, such as 2027-01-05T00:00:00Z, and not at its first."`
	Until    time.Time `env:"-" placeholder:"TIME" help:"End at the archive's last cut before this time, and not at its newest."`
	Identity string    `type:"existingfile" placeholder:"FILE" help:"The secret key from age-keygen, for an encrypted archive."`
	Partial  bool      `env:"-" help:"Print an archive's period though later files cannot be read, so that players who were erased there may show. The exit code is then 3."`
}

func (c *feedCommand) readArchive(ctx context.Context) (err error) {
	period := backup.Period{Since: c.Since, Until: c.Until}
	if !c.Until.IsZero() && !c.Until.After(c.Since) {
		return fmt.Errorf("--until (%s) must be after --since (%s)", instant(c.Until), instant(c.Since))
	} else if c.From != "oldest" {
		return errors.New("--from is for a cluster's feed; give an archive --since")
	}
	switch period.Cursors, err = readCursors[string](c.Cursors); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !c.Since.IsZero():
		return fmt.Errorf("both --since and the cursors in %s say where to start; leave one out", c.Cursors)
	case len(period.Cursors) == 0:
		return fmt.Errorf("%s has no cursors", c.Cursors)
	}
	if err := checkCursorsFolder(c.Cursors); err != nil {
		return err
	}
	o := backup.Options{Parallel: 16, Partial: c.Partial, ForFeed: c.Cursors != ""}
	if o.Identities, err = readKeys(c.Identity, age.ParseIdentities); err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	bars := newStageBars("chains")
	if !isTerminal(os.Stdout) {
		o.Progress = bars.advance
	}
	printer := &feedPrinter{out: bufio.NewWriterSize(os.Stdout, 1<<16), pattern: c.pattern()}
	fed, err := backup.Feed(ctx, o, c.Location, period, printer.printArchived)
	bars.close()
	if flushed := printer.out.Flush(); err != nil || flushed != nil {
		return cmp.Or(err, flushed)
	}
	fmt.Fprintf(os.Stderr, "printed %d entries, from the cut at %s to that at %s\n", printer.lines, instant(fed.From), instant(fed.To))
	if err := saveCursors(c.Cursors, fed.Cursors, os.Stdout); err != nil || fed.Unread == nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Players who were ERASED later may show, since not all later changes could be read: %v\n", fed.Unread)
	return exitPartial
}

// checkCursorsFolder fails before a long output, rather than after it, if the cursors cannot be saved.
func checkCursorsFolder(path string) error {
	if path == "" {
		return nil
	} else if info, err := os.Stat(path); err == nil && info.IsDir() {
		return fmt.Errorf("--cursors: %s is a folder", path)
	}
	trial, err := os.CreateTemp(filepath.Dir(path), ".picket-")
	if err != nil {
		return fmt.Errorf("--cursors: cannot write in %s: %w", filepath.Dir(path), errors.Unwrap(err))
	}
	return errors.Join(trial.Close(), os.Remove(trial.Name()))
}
