// Package top is what a node, or a whole cluster, says of who is busiest. It does no I/O.
package top

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Kind is a way to group requests.
type Kind string

const (
	Keys     Kind = "keys"
	Tags     Kind = "tags"
	Chains   Kind = "chains"
	Users    Kind = "users"
	Clients  Kind = "clients"
	Commands Kind = "commands"
)

// Kinds are in the order in which they are shown.
var Kinds = []Kind{Keys, Tags, Chains, Users, Clients, Commands}

// Rate counts the bytes of requests and replies together.
type Rate struct {
	Requests float64 `json:"requests_per_second"`
	Bytes    float64 `json:"bytes_per_second"`
}

// Plus returns the sum.
func (r Rate) Plus(other Rate) Rate { return Rate{r.Requests + other.Requests, r.Bytes + other.Bytes} }

// Row is one key, or tag, and so on. Its name has passed through Printable.
type Row struct {
	Name string `json:"name"`
	Rate
}

// Report has the busiest rows of each kind. They are in the order of their share of all requests or of all bytes, whichever is larger.
type Report struct {
	Total  Rate           `json:"total"`
	Rows   map[Kind][]Row `json:"busiest"`
	Silent []string       `json:"silent_nodes,omitempty"` // whose clients are left out
}

// Tally gathers rates for a Report.
type Tally struct {
	Total Rate
	rates map[Kind]map[string]Rate
}

// Add leaves Total alone.
func (t *Tally) Add(kind Kind, name string, rate Rate) {
	if t.rates == nil {
		t.rates = map[Kind]map[string]Rate{}
		for _, kind := range Kinds {
			t.rates[kind] = map[string]Rate{}
		}
	}
	t.rates[kind][name] = t.rates[kind][name].Plus(rate)
}

// Merge adds one node's report.
func (t *Tally) Merge(report Report) {
	t.Total = t.Total.Plus(report.Total)
	for _, kind := range Kinds {
		for _, row := range report.Rows[kind] {
			t.Add(kind, row.Name, row.Rate)
		}
	}
}

// Report keeps of each kind the n rows with the most requests, and the n with the most bytes.
func (t *Tally) Report(n int) Report {
	report := Report{Total: t.Total, Rows: map[Kind][]Row{}}
	for _, kind := range Kinds {
		rates := t.rates[kind]
		ranked := func(names []string, by func(Rate) float64) []string {
			return slices.SortedFunc(slices.Values(names), func(a, b string) int {
				return cmp.Or(cmp.Compare(by(rates[b]), by(rates[a])), strings.Compare(a, b))
			})
		}
		all, kept := slices.Collect(maps.Keys(rates)), min(n, len(rates))
		busiest := slices.Concat(ranked(all, func(r Rate) float64 { return r.Requests })[:kept], ranked(all, func(r Rate) float64 { return r.Bytes })[:kept])
		report.Rows[kind] = []Row{}
		for _, name := range slices.Compact(ranked(busiest, t.share)) {
			report.Rows[kind] = append(report.Rows[kind], Row{name, rates[name]})
		}
	}
	return report
}

func (t *Tally) share(r Rate) float64 { return max(r.Requests/t.Total.Requests, r.Bytes/t.Total.Bytes) }

// Printable quotes a name unless it is plain text, so that no key can move a terminal's cursor or pass for another.
func Printable(name string) string {
	if quoted := strconv.Quote(name); name == "" || quoted[1:len(quoted)-1] != name {
		return quoted
	}
	return name
}
