package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/dial"
	"github.com/tallow-arcade/picket/internal/importer"
	"github.com/tallow-arcade/picket/internal/transport"
)

type importCommand struct {
	From   string `required:"" placeholder:"URL" help:"The Redis, or any node of the Redis Cluster: HOST:PORT, or redis://USER:PASSWORD@HOST:PORT/DB. For TLS, rediss://."`
	FromCA string `name:"from-ca" env:"PICKET_FROM_CA" type:"existingfile" placeholder:"FILE" help:"Trust this certificate authority for rediss://, in place of the system's."`
	clientFlags
	Dir      string `env:"PICKET_IMPORT_DIR" type:"path" default:"picket-import" help:"Where to keep the progress, and the list of keys that were left out."`
	Replace  bool   `help:"Overwrite the keys that Picket has already, in place of leaving them alone."`
	Parallel int    `default:"4096" help:"Keys to copy at a time."`
}

func (c *importCommand) Help() string {
	return "It copies strings, hashes, sets and sorted sets, with their deadlines, and changes nothing in Redis. Stop writing to Redis first: " +
		"each key is read once. If this command is interrupted, run it again: it carries on. " +
		"The exit code is 3 if Redis has keys that cannot be imported."
}

func (c *importCommand) Run(ctx context.Context) error {
	source, err := c.source()
	if err != nil {
		return err
	}
	target, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer target.Close()

	bars := newStageBars("keys")
	result, err := importer.Run(ctx, importer.Options{
		Source: source, Target: target, TargetName: strings.Join(c.Addr, ","), Dir: c.Dir, Replace: c.Replace, Parallel: max(c.Parallel, 1),
		Progress: func(more, total int64) { bars.advance(backup.Progress{Stage: "importing", Done: more, Total: total}) },
	})
	bars.close()
	if errors.Is(err, context.Canceled) {
		return errors.New("interrupted; run the same command again to carry on")
	} else if err != nil {
		return fmt.Errorf("%w; run the same command again to carry on", err)
	}
	return describeImport(result)
}

func (c *importCommand) source() (rueidis.ClientOption, error) {
	url := c.From
	if !strings.Contains(url, "://") {
		url = "redis://" + url
	}
	source, err := rueidis.ParseURL(url)
	switch {
	case err != nil: // Its text would show the password.
		return source, errors.New("--from is neither HOST:PORT nor a redis:// or rediss:// URL")
	case source.TLSConfig == nil && c.FromCA != "":
		return source, errors.New("--from-ca needs a --from that starts with rediss://")
	case source.TLSConfig != nil:
		source.TLSConfig.ServerName = "" // Each master has a name of its own.
	}
	if source.DialCtxFn == nil { // A unix:// URL has its own.
		source.DialCtxFn = dial.Server
	}
	if c.FromCA != "" {
		source.TLSConfig.RootCAs, err = transport.LoadAuthorities(c.FromCA)
	}
	return source, err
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
	list, err := os.Open(r.List)
	if err != nil {
		return err
	}
	defer list.Close()
	fmt.Printf("%s names every key that was left out. It begins:\n", r.List)
	lines := bufio.NewScanner(list)
	for shown := 0; shown < 10 && lines.Scan(); shown++ {
		fmt.Printf("  %.200s\n", lines.Text())
	}
	if r.Unfit > 0 {
		return exitLeftOut
	}
	return nil
}
