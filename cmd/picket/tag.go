package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

type tagCommands struct {
	List   tagListCommand   `cmd:"" help:"Print the name of each key with the tag."`
	Export tagExportCommand `cmd:"" help:"Print all that those keys hold at one instant, as a JSON line for each command that would make them anew."`
	Erase  tagEraseCommand  `cmd:"" help:"Remove those keys, and the stored replies of the TXNs that named them. There is no undo."`
}

type tagFlags struct {
	clientFlags
	Tag string `verbatim:"" arg:"" help:"The hash tag with its braces, such as '{p:42}'."`
}

func (f tagFlags) with(ctx context.Context, use func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	store, err := f.dial(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	return use(ctx, store)
}

type (
	tagListCommand   struct{ tagFlags }
	tagExportCommand struct{ tagFlags }
	tagEraseCommand  struct{ tagFlags }
)

func (c *tagListCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(ctx context.Context, store *client.Client) error {
		keys, err := store.TagKeys(ctx, c.Tag)
		for _, key := range keys {
			fmt.Println(top.Printable(key))
		}
		return err
	})
}

func (c *tagExportCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(limited context.Context, store *client.Client) error {
		// An export may take any time, so only a short read first shows that the chain is there.
		if _, err := store.TagKeys(limited, c.Tag); err != nil {
			return err
		}
		changes, err := store.ExportTag(ctx, c.Tag)
		if err != nil {
			return err
		}
		lines := jsonline.Writer{Out: os.Stdout}
		for _, change := range changes {
			if err := lines.Write(wordsOf(change)); err != nil {
				return err
			}
		}
		return lines.Finish()
	})
}

func (c *tagEraseCommand) Run(ctx context.Context) error {
	return c.with(ctx, func(ctx context.Context, store *client.Client) error {
		keys, err := store.EraseTag(ctx, c.Tag)
		if err != nil {
			return fmt.Errorf("%w; some of %s may be left, so run this again", err, top.Printable(c.Tag))
		}
		fmt.Printf("erased %d keys of %s, and their stored replies; docs/run/erasing.md says when they leave the feed, the disks and the backups\n", keys, top.Printable(c.Tag))
		return nil
	})
}
