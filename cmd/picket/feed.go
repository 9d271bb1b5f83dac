package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

type feedCommand struct {
	archiveFeedFlags
	clientFlags
	Match   string `env:"PICKET_FEED_MATCH" verbatim:"" default:"*" placeholder:"PATTERN" help:"Print only the changes to keys that match, as for SCAN, and the requests of tags that do."`
	From    string `env:"PICKET_FEED_FROM" enum:"oldest,newest" default:"oldest" help:"Where to start: at the oldest change that is kept, or after the newest."`
	Cursors string `type:"path" placeholder:"FILE" help:"Keep each chain's place in this file, and go on from there if it exists."`
	Once    bool   `help:"Stop once every chain has been read to its end."`
}

func (c *feedCommand) Help() string {
	return "Each line is what one chain committed at one instant, and each chain's and each key's lines come in order. With --cursors, a run that follows " +
		"Ctrl-C or SIGTERM goes on with the very next line. After a crash it repeats about the last second's lines, which have the same chain and cursor. " +
		"On SIGHUP it reloads --tls-ca. Given an archive, it prints the changes between two of its cuts, and moves the cursors only once it has printed all."
}

var errCaughtUp = errors.New("every chain has been read to its end")

func (c *feedCommand) Run(ctx context.Context) error {
	switch {
	case c.Match == "":
		return errors.New("--match is empty; leave it out to print every change")
	case c.Location != "":
		return c.readArchive(ctx)
	case !c.Since.IsZero() || !c.Until.IsZero() || c.Partial:
		return errors.New("--since, --until and --partial are for an archive; name its folder or bucket, as in: picket feed /backups/week-2 --since TIME")
	}
	return c.follow(ctx)
}

func (c *feedCommand) pattern() string {
	if c.Match == "*" {
		return ""
	}
	return c.Match
}

func (c *feedCommand) follow(ctx context.Context) error {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	store, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer func() { store.Close() }()
	cursors, err := c.start(ctx, store)
	if ctx.Err() != nil { // It has printed nothing, so the next run may as well start afresh.
		return nil
	} else if err != nil {
		return err
	}
	if err := endHalfLine(os.Stdout, "/dev/stdout"); err != nil {
		return err
	}
	if err := c.save(cursors, os.Stdout); err != nil { // Or a crash amid the first page would move --from newest.
		return err
	}
	printer, caughtUp, saved := &feedPrinter{out: bufio.NewWriter(os.Stdout), pattern: c.pattern()}, map[int]bool{}, time.Time{}
	handle := func(page client.Page) error {
		if err := printer.printPage(page); err != nil {
			return err
		}
		for len(cursors) < page.Chains {
			cursors = append(cursors, client.First)
		}
		if cursors[page.Chain] = page.Cursor; page.Behind == 0 {
			caughtUp[page.Chain] = true
		}
		if c.Once && len(caughtUp) == len(cursors) {
			return errCaughtUp
		} else if time.Since(saved) < time.Second {
			return nil
		}
		saved = time.Now()
		return c.save(cursors, os.Stdout)
	}
	for {
		following, stop := context.WithCancel(ctx)
		reloaded := make(chan *client.Client)
		go func() {
			fresh := c.redial(following, hangups, c.dial)
			stop()
			reloaded <- fresh
		}()
		err = store.Follow(following, slices.Clone(cursors), handle)
		stop()
		fresh := <-reloaded
		if fresh != nil {
			store.Close()
			store = fresh
		}
		if fresh == nil || !errors.Is(err, context.Canceled) {
			break
		}
	}
	if err == errCaughtUp || ctx.Err() != nil {
		err = nil
	} else if errors.Is(err, client.ErrFellOff) && c.Cursors != "" {
		err = fmt.Errorf("%w (after FELLOFF, put that word in the chain's place in %s)", err, c.Cursors)
	}
	return errors.Join(err, c.save(cursors, os.Stdout))
}

// redial returns a client that trusts what --tls-ca has after a SIGHUP, or nil once ctx ends.
// While no node answers, that may be no fault of the file, so it tries again each second.
func (c *feedCommand) redial(ctx context.Context, hangups <-chan os.Signal, dial func(context.Context) (*client.Client, error)) *client.Client {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-hangups:
			retry = nil
		case <-retry:
		}
		if c.TLSCA == "" {
			continue
		}
		switch store, err := dial(ctx); {
		case err == nil:
			slog.Info("reloaded the credentials")
			return store
		case errors.Is(err, client.ErrUnavailable):
			if retry == nil {
				slog.Error("cannot reload the credentials until a node of --addr answers, so the old ones stay in use", "error", err)
			}
			retry = time.After(time.Second)
		default:
			slog.Error("cannot reload the credentials, so the old ones stay in use", "error", err)
		}
	}
}

func (c *feedCommand) start(ctx context.Context, store *client.Client) (cursors []client.Cursor, err error) {
	if cursors, err = readCursors[client.Cursor](c.Cursors); errors.Is(err, fs.ErrNotExist) {
		return store.Cursors(ctx, client.Cursor(strings.ToUpper(c.From)))
	}
	return cursors, err
}

func readCursors[Cursor ~string](path string) (cursors []Cursor, _ error) {
	stored, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(stored, &cursors)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the cursors in %s: %w", path, err)
	}
	return cursors, nil
}

// endHalfLine ends the line that a crash has left unfinished in a file, which would spoil the next.
// The output is open only for writing, so it is read by its path. If that fails, an empty line does least harm.
func endHalfLine(output *os.File, path string) error {
	info, err := output.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return nil
	}
	var last [1]byte
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		if _, err := file.ReadAt(last[:], info.Size()-1); err == nil && last[0] == '\n' {
			return nil
		}
	}
	_, err = output.WriteString("\n")
	return err
}

type syncable interface {
	Stat() (fs.FileInfo, error)
	Sync() error
}

func (c *feedCommand) save(cursors []client.Cursor, output syncable) error {
	return saveCursors(c.Cursors, cursors, output)
}

// saveCursors syncs the output first, or a power cut could keep the cursors and lose the lines before them.
func saveCursors[Cursor ~string](path string, cursors []Cursor, output syncable) error {
	if path == "" {
		return nil
	}
	if info, err := output.Stat(); err == nil && info.Mode().IsRegular() {
		if err := output.Sync(); err != nil {
			return err
		}
	}
	text, _ := json.MarshalIndent(cursors, "", " ")
	return durable.ReplaceFile(path, append(text, '\n'))
}
