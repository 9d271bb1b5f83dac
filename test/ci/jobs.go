package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// This file says what is checked. Loads and seeds are numbers here, since a job sees only its own cores.
const (
	// fullLoad is the size of machine whose load the drills carry: 16,000 operations a second, unless a drill has a rate of its own.
	fullLoad = 32
	// simSeeds are played from seed 0. A small machine plays seedsPerCore for each of its cores.
	simSeeds, seedsPerCore = 96_000, 3000
)

// checked is how nearly everything is built and vetted, so that it is compiled once.
// The tag turns on the costly assertions, in the tests and in the processes that they start.
var checked = []string{"-race", "-tags=invariants"}

// plan gathers jobs, each after those that it needs.
type plan struct {
	machine
	short bool
	usual map[string]cost
	jobs  []*job
	// The builds that others need. A short plan has only the first.
	checked, plain, shipped, s3Server *job
}

// catalogue returns every job, fitted to the machine.
func catalogue(m machine, short bool, usual map[string]cost) ([]*job, error) {
	p := &plan{machine: m, short: short, usual: usual}
	p.addBuilds()
	p.addLints()
	if !short {
		p.addDeeperTests()
	}
	if err := p.addGoTests(); err != nil {
		return nil, err
	}
	if !short {
		p.addSimulator()
		if err := p.addDrills(); err != nil {
			return nil, err
		}
	}
	return p.jobs, nil
}

func (p *plan) add(j job) *job {
	if strings.HasPrefix(j.name, "build/") || strings.HasPrefix(j.name, "lint/") {
		j.stage = building
	}
	j.usual = cmp.Or(p.usual[j.name], j.usual, cost{took: time.Minute})
	j.quiet = j.quiet || j.stage == drilling || j.stage == alone
	if j.quiet {
		j.shared = 0
	}
	lacking := max(0, j.cores-len(p.cores))
	j.cores -= lacking
	j.shared = min(j.cores, max(0, j.shared-2*lacking)) // On a small machine it still books as much, if it can.
	p.jobs = append(p.jobs, &j)
	return &j
}

// words joins the words of texts and of lists into one command.
func words(parts ...any) (argv []string) {
	for _, part := range parts {
		if list, ok := part.([]string); ok {
			argv = append(argv, list...)
		} else {
			argv = append(argv, strings.Fields(fmt.Sprint(part))...)
		}
	}
	return argv
}

func shell(script string) []string { return []string{"bash", "-euo", "pipefail", "-c", script} }

// compiling makes the compiler a fifth faster.
var compiling = []string{"GOGC=400"}

const checkedBinaries = "bin/checked"

func (p *plan) addBuilds() {
	// Without the debugger's tables, linking takes half as long.
	p.checked = p.add(job{name: "build/checked", cores: 16, env: compiling,
		argv: shell(fmt.Sprintf("go build %[1]s ./... && go build %[1]s -ldflags=-w -o %s/ ./cmd/...", strings.Join(checked, " "), checkedBinaries))})
	if p.short {
		return
	}
	// The audit and some tests build for themselves, and find this in the cache.
	p.plain = p.add(job{name: "build/plain", cores: 4, env: compiling, argv: words("go build ./...")})
	p.shipped = p.add(job{name: "build/shipped", cores: 8, env: compiling, argv: words("make build")})
	p.s3Server = p.add(job{name: "build/versitygw", cores: 4, env: compiling, argv: words("make bin/versitygw")})
}

func (p *plan) addLints() {
	needs := []*job{p.checked}
	p.add(job{name: "lint/gofmt", cores: 1,
		argv: shell(`unformatted=$(gofmt -l .); test -z "$unformatted" || { echo "run gofmt -w on:" $unformatted; exit 1; }`)})
	p.add(job{name: "lint/scripts", cores: 1, argv: words(".ci/lint-scripts")})
	p.add(job{name: "lint/vet", cores: 4, needs: needs, env: compiling, argv: words("go vet", checked, "./...")})
	if p.short {
		return // From an empty cache, the rest would take minutes.
	}
	p.add(job{name: "lint/staticcheck", cores: 4, needs: needs, env: compiling,
		argv: shell(`tool=$(go tool -n staticcheck); GOFLAGS="$(go env GOFLAGS) ` + strings.Join(checked, " ") + `" "$tool" ./...`)})
	p.add(job{name: "lint/limit", cores: 1, needs: needs, env: []string{"GOOS=linux", "GOARCH=amd64"}, argv: words("go -C bench/limit vet ./...")})
	compare := p.add(job{name: "lint/compare", cores: 4, needs: needs, env: compiling, argv: words("go -C compare vet", checked, "./...")})
	p.add(job{name: "test/compare", cores: 4, needs: []*job{compare}, env: compiling, tests: []string{},
		argv: words("go -C compare test -v -count=1 -vet=off", checked, "./...")})
}

// addDeeperTests runs some tests again, for longer or built another way.
func (p *plan) addDeeperTests() {
	const store = "go test -v -count=1 -timeout=30m ./internal/store"
	p.add(job{name: "long/store-model", cores: 4, needs: []*job{p.checked}, env: racing, tests: []string{"TestAgainstModel", "TestConcurrentUse"},
		argv: words(store, checked, "-vet=off -run AgainstModel|ConcurrentUse -rapid.checks 100 -histories 3")})
	p.add(job{name: "long/store-damage", cores: 4, needs: []*job{p.plain}, tests: []string{"TestRandomDamageOnEveryReplica"},
		argv: words(store, "-tags invariants -run RandomDamage -damage-runs 6")})
	p.add(job{name: "long/store-without-cgo", cores: 4, env: []string{"CGO_ENABLED=0"}, tests: []string{"TestTheHeapHasRoomForPebbleWithoutCgo"},
		argv: words(store, "-run WithoutCgo")})
	p.add(job{name: "lint/darwin", cores: 4, env: append([]string{"GOOS=darwin", "GOARCH=arm64"}, compiling...),
		argv: words("go vet ./cmd/picket ./client ./examples/...")})

	// The audit checks the promises once more, from the outside and by a checker of its own. Its parts share nothing.
	for _, part := range [][2]string{{"store", "-duration 2m -rounds 0"}, {"economy", "-duration 0 -rounds 1"}} {
		p.add(job{name: "audit/" + part[0], cores: 6, quiet: true, needs: []*job{p.plain}, argv: words("go run ./test/audit -seed 1", part[1])})
	}
}

func (p *plan) addSimulator() {
	const test = "go test -v -count=1 -timeout=40m ./internal/lab/sim -long -run"
	p.add(job{name: "sim/full-size", stage: background, cores: 1, needs: []*job{p.plain}, tests: []string{fullSizeTest}, argv: words(test, "AtFullSize")})
	mutants := p.add(job{name: "sim/mutants", stage: checking, cores: 8, needs: []*job{p.plain}, tests: []string{"TestEachBrokenRuleIsCaught"},
		argv: words(test, "EachBrokenRule")})
	if !p.roomy() {
		mutants.leftOut = tooFewCores
	}
	for first, count := 0, 1000; first < simSeeds; first += count {
		if first >= simSeeds*2/3 {
			count = 250 // The last jobs are short, so that all cores end together.
		}
		j := p.add(job{name: fmt.Sprintf("sim/seeds/%05d", first), stage: background, cores: 1, needs: []*job{p.shipped},
			argv: words("bin/picket-lab sim --seed", first, "--seeds", count)})
		if !p.roomy() && first >= seedsPerCore*len(p.cores) {
			j.leftOut = tooFewCores
		}
	}
}

const tooFewCores = "this machine has fewer than 8 cores"

func (p *plan) addDrills() error {
	list := exec.Command("go", "run", "./cmd/picket-lab", "drill", "list")
	list.Stderr = os.Stderr
	table, err := list.Output()
	if err != nil {
		return fmt.Errorf("listing the drills: %w", err)
	}
	for line := range strings.Lines(string(table)) {
		name, _, _ := strings.Cut(line, " ")
		switch j := p.addDrill(name, name); name {
		case "moment":
			j.cores = min(momentCores, len(p.cores))
			if !p.roomy() {
				j.argv = words(j.argv, "--chains 128")
			}
		case "overload", "greedy":
			j.stage, j.cores = alone, min(aloneCores, len(p.cores))
			if !p.roomy() {
				j.leftOut = tooFewCores
			}
		case "hot-key":
			j.stage, j.cores = alone, min(aloneCores, len(p.cores))
			j.argv = words(j.argv, "--size 0.05")
		case "catch-up":
			j.argv = words(j.argv, "--size 0.05")
		}
	}
	p.addDrill("moment-min-replicas", "moment --chains 128 --min-replicas 2").cores = min(8, len(p.cores))
	p.addDrill("moment-short-chain-writes", "moment --chains 128 --short-chain-writes always").cores = min(8, len(p.cores))
	return nil
}

// A drill under the full load keeps three cores busy, and moment with 400 chains six.
// None of those that run alone keeps more than eight busy.
const drillCores, momentCores, aloneCores = 5, 12, 16

func (p *plan) addDrill(name, args string) *job {
	argv := words("bin/picket-lab drill", args, "--seed", cmp.Or(os.Getenv("SEED"), "1"), "--report", filepath.Join(logDir, "drill", name+".html"))
	if p.roomy() {
		argv = words(argv, "--aims --load-of", fullLoad)
	}
	return p.add(job{name: "drill/" + name, stage: drilling, cores: drillCores, heavy: strings.HasPrefix(name, "moment"), needs: []*job{p.shipped}, argv: argv})
}
