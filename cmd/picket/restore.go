package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"filippo.io/age"

	"github.com/tallow-arcade/picket/internal/cli"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type restoreCommand struct {
	Location  string         `arg:"" help:"The backup's folder, or s3://bucket/prefix."`
	Managers  []string       `type:"addr" dev:"managers" placeholder:"HOST:PORT" help:"The cluster's managers, separated by commas."`
	To        time.Time      `placeholder:"TIME" help:"Use the archive's last cut before this time, such as 2027-01-05T14:00:00Z, and not its newest."`
	Tag       string         `verbatim:"" xor:"part" placeholder:"{TAG}" help:"Put back only this hash tag's keys, in a running cluster."`
	Chain     []view.ChainID `xor:"part" placeholder:"N" help:"Bring back only these chains, which have lost all their disks, in a running cluster. Name every lost chain."`
	Erase     []string       `sep:"none" placeholder:"{TAG}" help:"With --chain, erase this hash tag before the chains open, if it belongs to one. Give it once for each tag."`
	StartOver bool           `help:"With --chain, drop what an unfinished restore of those chains from another backup has brought."`
	Check     bool           `help:"Only check that the backup is whole and sound, which needs no cluster. With --tag or --chain, only list the transfers that cross the cut."`
	Identity  string         `type:"existingfile" placeholder:"FILE" help:"The secret key from age-keygen, for an encrypted backup."`
	Certs     string         `dev:"certs" placeholder:"DIR" help:"Credentials from 'picket certs admin', for a cluster that uses TLS."`
	Rate      cli.ByteSize   `default:"200MiB" help:"The most to send in a second. Every replica writes it."`
	Parallel  int            `default:"4" help:"Chains to fill at a time."`
	Partial   bool           `help:"Accept a partial backup, and leave the chains that it lacks sealed. With --tag or --chain, accept a list of transfers that can never be complete. The exit code is then 3."`
	Empty     []view.ChainID `xor:"part" placeholder:"N" help:"With --partial, have these chains, which the backup lacks, serve as empty ones. Their TXNs' request IDs can then be applied again."`
	replacedFlags
}

func (c *restoreCommand) Help() string {
	return "Without --tag or --chain, the cluster must be empty. It may have any number of chains. A chain refuses clients " +
		"until all of it is there. If this command is interrupted, run it again: it carries on."
}

func (c *restoreCommand) Run(ctx context.Context) error {
	part := c.Tag != "" || c.Chain != nil
	switch {
	case len(c.Erase) > 0 && c.Chain == nil:
		return errors.New("--erase goes with --chain; otherwise use `picket tag erase`")
	case c.StartOver && c.Chain == nil:
		return errors.New("--start-over goes with --chain")
	case c.Check && !part:
		m, err := withBackup(c, func(o backup.Options) (*backup.Manifest, error) { return backup.Check(ctx, o, c.Location) })
		if err != nil {
			return err
		}
		return describeBackup("sound:", m)
	case len(c.Managers) == 0:
		return errors.New("give the cluster's --managers, or --check to read the backup alone")
	case c.Chain != nil:
		return c.restoreChains(ctx)
	case part:
		return c.restorePart(ctx)
	}
	restored, err := withBackup(c, func(o backup.Options) (*backup.Restored, error) { return backup.Restore(ctx, o, c.Location) })
	if err != nil {
		return err
	}
	if restored.Overtaken {
		fmt.Println("This is the cut that an earlier run had begun. The archive has newer ones by now.")
	}
	if restored.Earlier > 0 {
		fmt.Printf("An earlier run had finished %d of the chains. They were left alone, with whatever clients have written to them since.\n", restored.Earlier)
	}
	err = describeBackup("restored", restored.Manifest)
	if len(restored.Sealed) > 0 {
		fmt.Printf("Chains %v stay SEALED, and refuse clients. To have them serve as empty ones, run this again with --empty %s\n",
			restored.Sealed, strings.ReplaceAll(strings.Trim(fmt.Sprint(restored.Lacking), "[]"), " ", ","))
	}
	printBlindSpots(restored.BlindSpots)
	if printDoubt(restored.Doubt); restored.Unlisted != nil || restored.Doubt != nil {
		return exitPartial
	}
	return err
}

func printDoubt(doubt error) {
	if doubt != nil {
		fmt.Printf("The archive may once have gone FURTHER than that: %v\n", doubt)
	}
}

func printRevived(tags []string, unlisted error) {
	for _, tag := range tags {
		fmt.Printf("%q was erased after this cut, and comes back with it; erase it again with `picket tag erase`\n", tag)
	}
	if unlisted != nil {
		fmt.Printf("Other erased players may come back too, since not all later changes could be read: %v\n", unlisted)
	}
}

func withBackup[Result any](c *restoreCommand, run func(backup.Options) (Result, error)) (Result, error) {
	return withBars(adminFlags{Managers: c.Managers, Certs: c.Certs}, c.Parallel, c.Rate, func(o backup.Options) (none Result, err error) {
		o.Partial, o.Empty, o.To, o.DryRun, o.StartOver = c.Partial, c.Empty, c.To, c.Check, c.StartOver
		o.Revived, o.Listed = printRevived, printCrossings
		if o.Identities, err = readKeys(c.Identity, age.ParseIdentities); err != nil {
			return none, fmt.Errorf("--identity: %w", err)
		}
		return run(o)
	})
}

func (c *restoreCommand) restorePart(ctx context.Context) error {
	var listed string // The list comes before any change, since the run may not live to tell afterwards.
	m, err := withBackup(c, func(o backup.Options) (*backup.Mended, error) {
		o.Listed = func(m *backup.Mended) {
			listed = fmt.Sprint(m.Crossings, m.Unlisted, m.Back, m.StillUndone)
			if printCrossings(m); !c.Check && !m.CutAt.IsZero() {
				fmt.Printf("Should this run be interrupted, run it again with --to %s, since a newer cut may hide transfers.\n", m.CutAt.UTC().Format(time.RFC3339Nano))
			}
		}
		return c.restoreTag(ctx, o)
	})
	if err != nil {
		return err
	}
	did := "restored"
	if c.Check {
		did = "would restore"
	}
	fmt.Printf("%s %d keys of %s as of %s\n", did, m.Keys, c.Tag, instant(m.AsOf))
	if listed != fmt.Sprint(m.Crossings, m.Unlisted, m.Back, m.StillUndone) {
		if listed != "" {
			fmt.Println("The list has changed meanwhile, and this one takes its place.")
		}
		printCrossings(m)
	}
	if printDoubt(m.Doubt); m.Unlisted != nil || m.Doubt != nil {
		return exitPartial
	}
	return nil
}

func printRestoredSince(t backup.Crossing) {
	fmt.Printf("  %q: LOOK AGAIN before you put it right.", t.ID)
	if t.OtherRestored {
		fmt.Print(" Its other player has been restored since; if that run listed it, both its halves are now undone.")
	}
	if t.SameRestored {
		fmt.Print(" This player has been restored since; if that run listed it, no more of it is undone now.")
	}
	fmt.Printf(" What was done to this player since the cut, to put it right, is undone. If no run has listed it, this one undoes its %q part alone", t.Undone)
	if t.Steps != "" {
		fmt.Printf("; its steps are %s\n", t.Steps)
	} else {
		fmt.Printf("; its away half changed %q\n", t.Keys)
	}
}

func printUndone(u backup.Undone, heading string) {
	if len(u.Crossings) > 0 || u.Unknown {
		fmt.Println(heading)
	}
	for _, t := range u.Crossings {
		if t.Steps != "" {
			fmt.Printf("  %q: that run undid its %q part; its steps are %s\n", t.ID, t.Undone, t.Steps)
		} else {
			fmt.Printf("  %q: that run undid its %q part; its away half changed %q\n", t.ID, t.Undone, t.Keys)
		}
	}
	if u.Unknown {
		fmt.Println("  That run's cut cannot be found in this backup, and it may have been another player's. For its list, repeat it with --check, and with its own backup and --to.")
	}
}

func printCrossings(m *backup.Mended) {
	fmt.Printf("%d transfers cross the cut. Of each, one half is undone and the other stands (docs/run/backup.md)\n", len(m.Crossings))
	for _, t := range m.Crossings {
		if t.SameRestored || t.OtherRestored {
			printRestoredSince(t)
		} else if t.Undone == "outcome" {
			fmt.Printf("  %q: its outcome is lost, so its home has given and is neither paid nor refunded; its steps are %s\n", t.ID, t.Steps)
		} else if t.Undone == "unasked" {
			fmt.Printf("  %q: it stays pending, for good if the other chain has forgotten its outcome; its steps are %s\n", t.ID, t.Steps)
		} else if t.Undone == "verdict" {
			fmt.Printf("  %q: it is done, since a payee was paid. Its away half is in a lost chain that this run leaves out, "+
				"and is undone unless that chain's disks come back; its steps are %s\n", t.ID, t.Steps)
		} else if t.Undone == "erasure" {
			fmt.Printf("  %q: it is for a tag of --erase, and was pending in another lost chain. Give that chain's restore the same --erase, "+
				"or else run TAGERASE again once the transfer has ended; its steps are %s\n", t.ID, t.Steps)
		} else if t.Undone == "both" {
			fmt.Printf("  %q: both its halves are now undone, though a repeat may say DONE; if you have put it right from the other chain's list, look again\n", t.ID)
		} else if t.Undone == "remedy" {
			fmt.Printf("  %q: the other chain's restore has listed it; if you put it right on this chain, look whether that is now undone\n", t.ID)
		} else if t.Undone == "payout" || t.Undone == "refund" {
			fmt.Printf("  %q: only its %s is undone, as it was pending; its steps are %s\n", t.ID, t.Undone, t.Steps)
		} else if t.Steps != "" {
			fmt.Printf("  %q: its %s half is undone; its steps are %s\n", t.ID, t.Undone, t.Steps)
		} else if len(t.Keys) == 0 {
			fmt.Printf("  %q: its %s half is undone; its steps are known only to your own records\n", t.ID, t.Undone)
		} else {
			fmt.Printf("  %q: its %s half is undone; its away half changed %q\n", t.ID, t.Undone, t.Keys)
		}
	}
	printUnpaid(m.Unpaid)
	printUndone(m.Back, "This player seems to have been restored since this cut, and that is undone too. "+
		"So it has its half BACK of each earlier transfer that that run listed. Look again at how those were put right.")
	printUndone(m.StillUndone, "This player seems to have been restored BEFORE this cut. What that run undid stays undone, or is undone AGAIN if a later run had brought it back. "+
		"Put none of its transfers right twice, but if it was interrupted, it may not have listed them all.")
	if m.Unlisted != nil {
		fmt.Printf("That list is INCOMPLETE: %v\n", m.Unlisted)
	}
	printBlindSpots(m.BlindSpots)
}

func printUnpaid(parts []backup.Unpaid) {
	if len(parts) > 0 {
		fmt.Printf("%d further parts of those are UNPAID, though a repeat says DONE. The home still has their goods. Make each under a new ID, or take back the parts above.\n", len(parts))
	}
	for _, part := range parts {
		fmt.Printf("  %q: its part for slot %d is unpaid", part.ID, part.Slot)
		if part.Unsure {
			fmt.Print(", unless it is among the transfers that could not be listed")
		}
		if len(part.Erased) > 0 {
			fmt.Printf(", but do NOT make it if it is from or for %q, whom this run erases", part.Erased)
		}
		fmt.Printf("; its steps are %s\n", cmp.Or(part.Steps, "known only to your own records"))
	}
}

func printBlindSpots(spots []view.Range) {
	if len(spots) == 0 {
		return
	}
	fmt.Printf("Some transfers' request IDs may be lost. So that none pays twice, a TRANSFER with an unknown ID gets IDEXPIRED, even a NEW one, "+
		"if it has its home in slots %v\n", spots)
	fmt.Println("To end that, run `picket chain trust-ids` once no program can still repeat a transfer from before the loss (docs/run/backup.md).")
}
