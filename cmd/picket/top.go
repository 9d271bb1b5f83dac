package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/top"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

type topCommand struct {
	adminFlags
	JSON bool `help:"Print each report as one line of JSON, with more rows."`
	Once bool `help:"Print one report, and stop."`
}

func (c *topCommand) Run(ctx context.Context) error {
	const every, clearScreen = 2 * time.Second, "\x1b[H\x1b[J"
	return c.withClient(ctx, 0, func(ctx context.Context, managers *control.Client) error {
		for first := true; first || !c.Once && wait.Sleep(ctx, every); first = false {
			report, err := c.ask(ctx, managers)
			switch {
			case err != nil && first:
				return err
			case ctx.Err() != nil:
			case err != nil:
				fmt.Fprintln(os.Stderr, err)
			case c.JSON:
				json.NewEncoder(os.Stdout).Encode(report)
			case !c.Once && isTerminal(os.Stdout):
				fmt.Print(clearScreen)
				fallthrough
			default:
				printBusiest(os.Stdout, report)
			}
		}
		return nil
	})
}

// ask tries each manager, and starts with the one that answered last.
func (c *topCommand) ask(ctx context.Context, managers *control.Client) (top.Report, error) {
	var failures []error
	for range c.Managers {
		var report top.Report
		err := managers.Call(ctx, c.Managers[0], control.TopPath, struct{}{}, &report)
		if err == nil {
			return report, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", c.Managers[0], err))
		c.Managers = append(c.Managers[1:len(c.Managers):len(c.Managers)], c.Managers[0])
	}
	return top.Report{}, errors.Join(failures...)
}

func printBusiest(out io.Writer, report top.Report) {
	const rows = 5
	fmt.Fprintf(out, "%.0f requests and %.2f MB a second, over the last few seconds\n", math.Ceil(report.Total.Requests), report.Total.Bytes/1e6)
	if len(report.Silent) > 0 {
		fmt.Fprintf(out, "These nodes did not answer, so their clients are left out: %s\n", strings.Join(report.Silent, ", "))
	}
	for _, kind := range top.Kinds {
		fmt.Fprintf(out, "\n%10s %10s  %s\n", "REQUESTS/S", "MB/S", strings.ToUpper(string(kind)))
		for _, row := range report.Rows[kind][:min(rows, len(report.Rows[kind]))] {
			fmt.Fprintf(out, "%10.0f %10.2f  %s\n", math.Ceil(row.Requests), row.Bytes/1e6, row.Name)
		}
	}
}
