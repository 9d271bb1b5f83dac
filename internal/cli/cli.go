// Package cli holds what picket and picket-lab share: how a program starts and
// ends, and the flags and wiring of a node and of a manager. With one copy of
// those, the drills exercise what ships.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tallow-arcade/picket/internal/net/dial"
	"github.com/tallow-arcade/picket/internal/sys/exit"
)

// Main parses the command line into commands, a struct with a field for each
// subcommand, and runs the chosen one. Its context ends on SIGINT or SIGTERM.
func Main(name, description string, commands any, options ...kong.Option) {
	if exit.IsWatcher() {
		runWatcher()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	slog.SetDefault(slog.New(slog.NewTextHandler(&processLog, nil)))
	dial.System.LogTo(slog.Default())
	if len(os.Args) == 1 || os.Args[1] == "help" {
		os.Args = append(slices.Delete(os.Args, 1, min(2, len(os.Args))), "--help")
	}
	parsed := kong.Parse(commands, append(slices.Concat(options, Types()),
		kong.Name(name),
		kong.Description(description),
		kong.DefaultEnvars("PICKET"),
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}))...)
	parsed.FatalIfErrorf(refuseStrayCharacters(parsed))
	err := parsed.Run()
	processLog.flush()
	if code, ok := errors.AsType[ExitCode](err); ok {
		os.Exit(int(code))
	}
	parsed.FatalIfErrorf(err)
}

// ExitCode is the error of a command that did its work and has printed bad news.
// Any other error gives 1, and Go keeps 2 for a panic.
type ExitCode int

func (c ExitCode) Error() string { return fmt.Sprint("exit code ", int(c)) }
