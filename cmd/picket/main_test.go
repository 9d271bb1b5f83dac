package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

// TestLinksNothingThatInjectsFaults names the parts of the lab that `dev` and
// `bench` need, so that a new part stays out of production unless it is added here.
func TestLinksNothingThatInjectsFaults(t *testing.T) {
	allowed := []string{"cluster", "wan", "workload"} // wan delays only the processes that `picket dev --regions` has started.
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	var linked []string
	for path := range strings.FieldsSeq(string(out)) {
		if rest, ok := strings.CutPrefix(path, "github.com/tallow-arcade/picket/internal/lab/"); ok {
			part, _, _ := strings.Cut(rest, "/")
			linked = append(linked, part)
		}
	}
	slices.Sort(linked)
	if linked = slices.Compact(linked); !slices.Equal(linked, allowed) {
		t.Errorf("picket links %v of internal/lab, want only %v; the rest belongs in picket-lab", linked, allowed)
	}
}

// wan can lose and cut as well as delay, so no part of a node or a manager may reach it.
func TestOnlyDevLinksTheRelays(t *testing.T) {
	const module = "github.com/tallow-arcade/picket/"
	const users = `{{range .Deps}}{{if eq . "` + module + `internal/lab/wan"}}{{$.ImportPath}}{{end}}{{end}}`
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", users, ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	got := strings.Fields(strings.ReplaceAll(string(out), module, ""))
	if want := []string{"internal/lab/cluster", "cmd/picket"}; !slices.Equal(got, want) {
		t.Errorf("%v link the relays, want only %v", got, want)
	}
}
