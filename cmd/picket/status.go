package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// longestTable is the most rows that a table has without --all.
const longestTable = 20

type statusCommand struct {
	adminFlags
	JSON bool          `help:"Print everything, as JSON."`
	All  bool          `help:"List every node and chain, not only those that need a look."`
	Wait time.Duration `placeholder:"10m" help:"First wait up to this long for all to be well, and fail if it is not. For scripts that restart one process after another."`
}

func (c *statusCommand) Help() string {
	return "The exit code is 0 if all is well, 3 if something is wrong but every chain takes writes, 4 if some chain does not, " +
		"and 1 if no manager answers or --wait runs out. With --json it is 0 whenever there is a status to print. " +
		"A planned change of members can give 4 for a moment, so scripts should use --wait."
}

func (c *statusCommand) Run(ctx context.Context) error {
	return c.withClient(ctx, c.Wait, func(ctx context.Context, client *control.Client) error {
		status, err := client.Glance(ctx)
		if c.Wait > 0 {
			status, err = client.Await(ctx, func(s *control.Status) bool { return len(s.Problems) == 0 })
		}
		if err != nil {
			return err
		}
		if c.JSON {
			return json.NewEncoder(os.Stdout).Encode(status)
		}
		c.print(os.Stdout, status)
		switch {
		case !status.Writable():
			return exitUnwritable
		case len(status.Problems) > 0:
			return exitDegraded
		}
		return nil
	})
}

func (c *statusCommand) print(out io.Writer, s *control.Status) {
	printVerdict(out, s)
	if s.Settings.Format != 0 {
		fmt.Fprintf(out, "Format %d is in use.\n", s.Settings.Format)
	}
	printLastBackup(out, s)
	if partial := count(s.Nodes, func(n control.NodeStatus) bool { return n.Memory.Full && !n.Memory.TooSmall }); partial > 0 {
		fmt.Fprintf(out, "On %d of %d nodes the active keys fit in the cache, and idle ones are on the disk.\n", partial, len(s.Nodes))
	}
	for _, notice := range s.Notices {
		fmt.Fprintf(out, "\nNote: %s\n      %s\n", notice.What, notice.Fix)
	}

	var rows []string
	for _, m := range s.Managers {
		state := "not answering"
		if m.Name == s.Leader {
			state = "leads"
		} else if m.Up {
			state = "up"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s", m.Name, m.Addr, state))
	}
	c.table(out, "MANAGER\tADDRESS\tSTATE", rows)

	rows = nil
	for _, n := range s.Nodes {
		if state := nodeState(n); c.All || len(s.Nodes) <= longestTable || state != "up" {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%d\t%s", n.Name, n.Addr, cmp.Or(n.Zone, "-"), cmp.Or(n.Machine, "-"),
				n.Replicas, n.Heads, state))
		}
	}
	c.table(out, "NODE\tADDRESS\tZONE\tMACHINE\tREPLICAS\tHEADS\tSTATE", rows)
	c.table(out, "REGION\tNODES\tUP\tHEADS\tROUND TRIPS", regionRows(s))

	rows = nil
	var copies []string
	for _, chain := range s.Chains {
		if c.All || !chain.Writable || chain.Problem != "" {
			rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%s\t%d\t%.1f\t%d\t%d\t%s", chain.ID, chain.View, cmp.Or(strings.Join(chain.Members, " > "), "-"),
				cmp.Or(strings.Join(chain.Learners, ", "), "-"), chain.Keys, float64(chain.Bytes)/1e6, chain.ReadsPerSecond, chain.WritesPerSecond, chainState(chain)))
		}
		for _, copying := range chain.Copies {
			copies = append(copies, fmt.Sprintf("%d\t%s\t%s\t%s", chain.ID, copying.Source, copying.Node, copyProgress(copying)))
		}
	}
	c.table(out, "CHAIN\tVIEW\tMEMBERS\tLEARNERS\tKEYS\tMB\tREADS/S\tWRITES/S\tSTATE", rows)
	c.table(out, "COPY OF CHAIN\tFROM\tTO\tPROGRESS", copies)

	rows = nil
	for _, move := range s.Moves {
		progress := "waits for both chains to be whole"
		if move.Ordered {
			progress = copyProgress(control.Copy{Progress: move.Progress})
		}
		rows = append(rows, fmt.Sprintf("%d-%d\t%d\t%d\t%s", move.Slots[0], move.Slots[1], move.From, move.To, progress))
	}
	c.table(out, "MOVING SLOTS\tFROM CHAIN\tTO CHAIN\tPROGRESS", rows)
}

// printLastBackup changes no exit code, since a cluster without a backup still keeps its promises.
func printLastBackup(out io.Writer, s *control.Status) {
	if at := time.Unix(s.Traffic.LastBackup, 0); s.Traffic.LastBackup > 0 {
		fmt.Fprintf(out, "The last backup or archive's cut was stored %v ago, at %s.\n", max(s.Time.Sub(at), 0).Truncate(time.Second), at.UTC().Format(time.RFC3339))
	} else if s.Settings.Format >= format.Eleven { // Earlier releases do not say.
		fmt.Fprintln(out, "NO BACKUP is on record: no running node has heard of one. Run `picket archive` (docs/run/backup.md).")
	}
}

func printVerdict(out io.Writer, s *control.Status) {
	if len(s.Problems) == 0 {
		holders := count(s.Nodes, func(n control.NodeStatus) bool { return n.Replicas > 0 })
		if len(s.Crowded()) == 0 {
			fmt.Fprint(out, "All is well: ")
		}
		fmt.Fprintf(out, "%d chains of %d on %d nodes take reads and writes.\n", len(s.Chains), s.Settings.Replicas, holders)
		return
	}
	if len(s.Chains) == 0 {
		fmt.Fprint(out, "Not all is well: the managers have no chains")
	} else {
		writable := count(s.Chains, func(c control.ChainStatus) bool { return c.Writable })
		fmt.Fprintf(out, "Not all is well: %d of %d chains take writes", writable, len(s.Chains))
	}
	if s.Leader == "" {
		fmt.Fprintf(out, ", as far as %s knows", s.From)
	}
	fmt.Fprintln(out, ".")
	for _, problem := range s.Problems {
		fmt.Fprintf(out, "\n  * %s\n    Fix: %s\n", problem.What, problem.Fix)
	}
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}

func (c *statusCommand) table(out io.Writer, heading string, rows []string) {
	if len(rows) == 0 {
		return
	}
	shown := rows
	if !c.All {
		shown = rows[:min(len(rows), longestTable)]
	}
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', 0)
	fmt.Fprintf(table, "\n%s\n%s\n", heading, strings.Join(shown, "\n"))
	table.Flush()
	if hidden := len(rows) - len(shown); hidden > 0 {
		fmt.Fprintf(out, "... and %d more; --all lists them\n", hidden)
	}
}

func nodeState(n control.NodeStatus) string {
	switch {
	case n.Lost:
		return "lost"
	case n.Draining && n.Replicas == 0:
		return "drained"
	case n.Quarantine != nil:
		return "quarantined"
	case !n.Up:
		return "not reporting"
	case n.Draining:
		return "draining"
	}
	return "up"
}

func chainState(chain control.ChainStatus) string {
	if chain.Writable {
		return chain.Health
	}
	return chain.Health + ", not writable"
}

func copyProgress(c control.Copy) string {
	const width = 20
	total := max(c.Total, c.Done, 1) // Total is an estimate.
	filled := int(c.Done * width / total)
	return fmt.Sprintf("[%s%s] %3d%% of about %.1f MB", strings.Repeat("#", filled), strings.Repeat(".", width-filled),
		c.Done*100/total, float64(total)/1e6)
}
