package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/net/dial"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/tools/backup"
	"github.com/tallow-arcade/picket/internal/tools/importer"
)

type importCommand struct {
	From         string `required:"" placeholder:"URL|FILE" help:"The Redis, or any node of the Redis Cluster: HOST:PORT, or redis://USER:PASSWORD@HOST:PORT/DB. For TLS, rediss://. Or a file of JSON lines from 'picket export', with - for standard input."`
	FromPassword string `verbatim:"" help:"The source's password, as it is, in place of one in the URL."`
	FromCA       string `name:"from-ca" env:"PICKET_FROM_CA" type:"existingfile" placeholder:"FILE" help:"Trust this certificate authority for rediss://, in place of the system's."`
	FromCert     string `and:"from-pair" type:"existingfile" placeholder:"FILE" help:"Show this client certificate to the source."`
	FromKey      string `and:"from-pair" type:"existingfile" placeholder:"FILE" help:"That certificate's key."`
	clientFlags
	// Follow spares the shop a stop for the whole copy. It is off since it never ends by itself, deletes keys, and copies
	// more slowly (journal/following-redis.md). Turn it on unless the source's writers can be stopped for the whole import.
	Follow       bool     `env:"PICKET_IMPORT_FOLLOW" help:"Keep up with a Redis that is being written to, deletions included, until interrupted. Show the lag, and say that it is safe to switch once Redis refuses writes."`
	Rewrite      []string `sep:"none" placeholder:"REGEXP=NAME" help:"Rename the keys whose whole name matches, as in 'wallet:([0-9]+)={p:$$1}:wallet'. Give it once for each rule; the first that matches applies."`
	Dir          string   `env:"PICKET_IMPORT_DIR" type:"path" default:"picket-import" help:"Where to keep the progress, and the list of keys that were left out."`
	Replace      bool     `help:"Overwrite the keys that Picket has already, in place of leaving them alone. They are first saved in --dir."`
	SameSource   string   `placeholder:"ID" help:"Agree to what an earlier run's refusal has listed, which gives the ID. With --follow, Picket then loses what the source has lost, once that is saved in --dir."`
	OtherWriters bool     `help:"Without --follow: the source goes on taking writes to what is not imported, such as another database, so do not go by its count of writes."`
	Parallel     int      `default:"4096" help:"Keys to copy at a time."`
	// These are dropped, and only say what to do now.
	QuietFor string   `hidden:""`
	Unused   []string `hidden:"" name:"unused-replica"`
}

const howToFence = "run `CONFIG SET min-replicas-to-write 99` on each master, through the address that your clients use"

func (c *importCommand) Help() string {
	return "It copies strings, hashes, sets, sorted sets and streams, with their deadlines, and changes nothing in Redis. Without --follow, " +
		"stop writing to Redis first: each key is read once. If this command is interrupted, run it again: it carries on. " +
		"The exit code is 3 if Redis has keys that cannot be imported, or that Picket has with other contents."
}

func (c *importCommand) Run(ctx context.Context) (err error) {
	if c.QuietFor != "" || len(c.Unused) > 0 || c.Follow && c.OtherWriters {
		return errors.New("--follow no longer takes --quiet-for, --unused-replica or --other-writers: it says `safe to switch` once Redis refuses writes. " +
			"To cut over, " + howToFence)
	}
	o := importer.Options{TargetName: strings.Join(c.Addr, ","), Dir: c.Dir, Replace: c.Replace, Parallel: max(c.Parallel, 1),
		SameSource: c.SameSource, OtherWriters: c.OtherWriters, Notice: func(text string) { fmt.Println(text) }}
	if o.Rewrite, err = importer.ParseRules(c.Rewrite); err != nil {
		return err
	}
	lines, err := c.openLines()
	if lines != nil {
		defer lines.Close()
	} else if err == nil {
		o.Source, err = c.source()
	}
	if err != nil {
		return err
	}
	defer func() { err = importer.WithEscapeHint(c.From, err) }()
	access, err := c.options()
	if err != nil {
		return err
	}
	o.Picket = rueidis.ClientOption{InitAddress: c.Addr, Username: c.User, Password: c.Password, TLSConfig: access.TLS, DialCtxFn: dial.Server}
	if o.Target, err = c.dial(ctx); err != nil {
		return err
	}
	defer o.Target.Close()
	if c.Follow {
		return c.follow(ctx, o)
	}

	bars := newStageBars("keys")
	o.Progress = func(more, total int64) { bars.advance(backup.Progress{Stage: "importing", Done: more, Total: total}) }
	var result *importer.Result
	if lines != nil {
		result, err = importer.Load(ctx, o, lines)
	} else {
		result, err = importer.Run(ctx, o)
	}
	bars.close()
	switch {
	case err == nil:
		return describeImport(result)
	case errors.Is(err, context.Canceled):
		return errors.New("interrupted; run the same command again to carry on")
	case errors.As(err, new(importer.Refusal)):
		return err
	}
	return fmt.Errorf("%w; run the same command again to carry on", err)
}

// openLines returns nil if --from is a server's address.
func (c *importCommand) openLines() (*os.File, error) {
	info, err := os.Stat(c.From)
	isPath := !strings.ContainsAny(c.From, ":@") && (filepath.IsAbs(c.From) || strings.HasPrefix(c.From, ".") || strings.Contains(filepath.Ext(c.From), "json"))
	switch isFile := c.From == "-" || isPath || err == nil && !info.IsDir(); {
	case !isFile:
		return nil, nil
	case c.Follow:
		return nil, errors.New("--follow needs a Redis as --from, and not a file")
	case c.From == "-":
		return os.Stdin, nil
	}
	return os.Open(c.From)
}

func (c *importCommand) source() (rueidis.ClientOption, error) {
	source, err := importer.ParseAddress(c.From)
	switch {
	case err != nil:
		return source, fmt.Errorf("--from %w", err)
	case source.TLSConfig == nil && c.FromCA+c.FromCert != "":
		return source, errors.New("--from-ca and --from-cert need a --from that starts with rediss://")
	case source.Password != "" && c.FromPassword != "":
		return source, errors.New("both --from and --from-password have a password; give one")
	}
	source.Password = cmp.Or(c.FromPassword, source.Password)
	if c.FromCert != "" {
		pair, err := transport.LoadKeyPair(c.FromCert, c.FromKey)
		if err != nil {
			return source, err
		}
		source.TLSConfig.Certificates = []tls.Certificate{pair}
	}
	if c.FromCA != "" {
		source.TLSConfig.RootCAs, err = transport.LoadAuthorities(c.FromCA)
	}
	return source, err
}

func (c *importCommand) follow(ctx context.Context, o importer.Options) error {
	fmt.Printf("When you are ready to cut over, %s.\n", howToFence)
	last, err := importer.Follow(ctx, importer.FollowOptions{
		Options: o,
		Report:  func(s importer.Status) { fmt.Println(time.Now().Format(time.TimeOnly), s) },
	})
	switch {
	case errors.As(err, new(importer.Refusal)):
		return err
	case err != nil:
		return fmt.Errorf("%w. This run has ended, so do not switch. Once the source is settled, run the same command again", err)
	case last.State == importer.Safe:
		fmt.Println("Stopped. Picket has all that the source has.")
		return nil
	case last.State == importer.Incomplete:
		return cmp.Or(showLeftOut(last.List), error(exitLeftOut))
	case last.Unfenced != "":
		return fmt.Errorf("do not switch: %s; run the same command again to carry on", last.Unfenced)
	}
	return errors.New("stopped while Picket may lack some of the source's writes, so do not switch; run the same command again to carry on")
}

func describeImport(r *importer.Result) error {
	if r.Resumed {
		fmt.Println("Carried on from an earlier run, whose keys are counted too.")
	}
	fmt.Printf("Imported %d keys.\n", r.Copied)
	for _, line := range []struct {
		count int64
		text  string
	}{
		{r.Vanished, "expired or were deleted before they could be read."},
		{r.Present, "were in Picket already, and were left as they were. --replace would overwrite them."},
		{r.Differing, "of those DIFFER from the source's."},
		{r.Unfit, "cannot be imported."},
	} {
		if line.count > 0 {
			fmt.Println(line.count, line.text)
		}
	}
	if len(r.OtherDatabases) > 0 {
		fmt.Printf("Redis also has keys in %s, which were not read. Picket has one database; end --from with /N to add another's keys to it.\n", strings.Join(r.OtherDatabases, ", "))
	}
	if r.Present+r.Unfit == 0 {
		return nil
	}
	if err := showLeftOut(r.List); err != nil || r.Unfit+r.Differing == 0 {
		return err
	}
	return exitLeftOut
}

func showLeftOut(path string) error {
	list, err := os.Open(path)
	if err != nil {
		return err
	}
	defer list.Close()
	fmt.Printf("%s names every key that was left out. It begins:\n", path)
	lines := bufio.NewScanner(list)
	for shown := 0; shown < 10 && lines.Scan(); shown++ {
		fmt.Printf("  %.200s\n", lines.Text())
	}
	return nil
}
