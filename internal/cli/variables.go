package cli

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/alecthomas/kong"
)

// checkVariables refuses a variable that is a slip away from one that sets a flag. Any other that begins
// with PICKET_ gets only a warning, since Kubernetes sets such variables for a service of that name.
func checkVariables(app *kong.Application, environment []string, logger *slog.Logger) error {
	var known []string
	for _, command := range app.Leaves(false) {
		for _, flag := range slices.Concat(command.AllFlags(false)...) {
			known = append(known, flag.Envs...)
		}
	}
	for _, pair := range environment {
		name, _, _ := strings.Cut(pair, "=")
		upper := strings.ToUpper(name)
		if !strings.Contains(upper, "PICKET_") || slices.Contains(known, name) {
			continue
		}
		slips := func(meant string) int { return levenshtein.ComputeDistance(upper, meant) }
		meant := slices.MinFunc(known, func(a, b string) int { return slips(a) - slips(b) })
		if slips(meant) <= 1 || slips(meant) == 2 && len(meant) >= len("PICKET_LISTEN") {
			return fmt.Errorf("the variable %+q sets no flag; did you mean %s?", name, meant)
		}
		logger.Warn("this variable sets no flag", "name", name)
	}
	return nil
}

// OwnsVariables is for the program whose flags are all that such variables are meant for.
func OwnsVariables() kong.Option {
	return kong.WithBeforeReset(func(parsed *kong.Context, path *kong.Path) error {
		if path.App == nil {
			return nil
		}
		return checkVariables(parsed.Model, os.Environ(), slog.Default())
	})
}
