package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file makes jobs of the Go tests: one for each long test, and one for all other tests of each package.

// The tests of the packages in clockless write no files, and no delay can fail them. They run in the background.
var clockless = []string{
	"internal/lab/movemodel", "internal/lab/sim", "internal/lab/sim/lanes", "internal/protocol/lineage", "internal/protocol/plan",
	"internal/protocol/timeofday",
}

// The tests of the packages in sequential share no state between goroutines, and the race detector would make them ten times slower.
var sequential = append([]string{"internal/command"}, clockless...)

// drills is the package whose tests play drills, and so are held to time limits.
const drills = "internal/lab/drill"

// shards says into how many jobs a package's other tests are dealt, where one job would outlast all the rest of its stage.
var shards = map[string]int{"internal/store": 4, "internal/tools/backup": 2}

// fullSizeTest skips without -long, and has a job among the simulator's.
const fullSizeTest = "TestTheMomentAtFullSize"

// racing spares each process a second's sleep as it exits.
var racing = []string{"GORACE=atexit_sleep_ms=0"}

// testCores is what a job of tests gets, unless it asks for more. With fewer, the event loop would never keep its core, as it does in production.
const testCores = 3

// sharedCores says how many of its three cores a job of tests shares with another. A shared core counts as half,
// and a job books enough that its usual use is at most 60% of that. None books less than two, since a test's bursts are far above its mean.
func sharedCores(usual cost) int {
	if usual.busy == 0 {
		return 2
	}
	return min(2, max(0, int(2*(testCores-usual.busy/0.6))))
}

// mayBeLoaded reports whether a long test may fail nodes under load. With too few cores, healthy nodes would then
// lose their leases too. Such a test shares no core.
func mayBeLoaded(pkg goPackage, j job, usual cost) bool {
	return strings.HasPrefix(j.name, "long/") && (pkg.dir == "test" || usual.took == 0 || usual.took > 45*time.Second)
}

// goTest is a test, and what the lines //ci:long, //ci:cores N and //ci:alone in its comment ask for.
type goTest struct {
	name  string
	long  bool
	cores int
	stage stage
}

type goPackage struct {
	dir     string // relative to the root of the repository
	tests   []goTest
	needsS3 bool
}

func (p *plan) addGoTests() error {
	packages, err := listPackages()
	if err != nil {
		return err
	}
	for _, pkg := range packages {
		p.addPackage(pkg)
	}
	return nil
}

func (p *plan) addPackage(pkg goPackage) {
	name := strings.TrimPrefix(pkg.dir, "internal/")
	binary := filepath.Join("bin", "tests", pkg.dir+".test")
	build := job{name: "build/test/" + name, cores: 2, usual: cost{took: 5 * time.Second}, env: compiling}
	flags, env := []string{"-tags=invariants"}, compiling
	if !slices.Contains(sequential, pkg.dir) {
		build.needs, flags, env = []*job{p.checked}, checked, racing
	}
	build.argv = words("go test -c -vet=off", flags, "-o", []string{binary, "./" + pkg.dir})
	needs := []*job{p.add(build)}
	if pkg.needsS3 && !p.short {
		needs = append(needs, p.s3Server)
	}

	root := strings.Repeat("../", strings.Count(pkg.dir, "/")+1)
	if !slices.Contains(sequential, pkg.dir) {
		env = append(slices.Clone(env), "TEST_BINARIES="+root+checkedBinaries)
	}
	run := func(j job, filter string) {
		j.dir, j.env, j.needs, j.quiet = pkg.dir, env, needs, pkg.dir == drills
		switch {
		case j.stage == alone:
			j.cores = cmp.Or(j.cores, aloneCores)
		case j.cores > 0: // It has asked for them, so they are its own.
		case slices.Contains(clockless, pkg.dir):
			j.stage, j.cores = background, testCores
		case mayBeLoaded(pkg, j, p.usual[j.name]):
			j.cores = testCores
		case pkg.dir == "test": // Its clusters of processes have bursts that no mean shows, so it never books less than two.
			j.cores, j.shared = testCores, min(2, sharedCores(p.usual[j.name]))
		default:
			j.cores, j.shared = testCores, sharedCores(p.usual[j.name])
		}
		added := p.add(j)
		// Many tests start a cluster, whose leases need some CPU.
		added.argv = words([]string{root + binary}, "-test.v -test.paniconexit0 -test.timeout", added.patience()*2/3,
			"-test.parallel", max(1, added.cores/2), filter)
	}
	var slow []string
	if p.short {
		slow = slowTests(pkg, p.usual)
	}
	others, short := []string{fullSizeTest}, []string{}
	for _, t := range pkg.tests {
		switch {
		case t.name == fullSizeTest:
		case slices.Contains(slow, t.name):
			others = append(others, t.name)
		case !t.long:
			short = append(short, t.name)
		default:
			others = append(others, t.name)
			if !p.short {
				run(job{name: path.Join("long", name, t.name), stage: t.stage, cores: t.cores, tests: []string{t.name}}, "-test.run ^"+t.name+"$")
			}
		}
	}
	dealt := make([][]string, 1)
	if len(slow) == 0 {
		dealt = make([][]string, max(1, shards[pkg.dir]))
	}
	for i, test := range short {
		dealt[i%len(dealt)] = append(dealt[i%len(dealt)], test)
	}
	for i, tests := range dealt[1:] {
		others = append(others, tests...)
		run(job{name: fmt.Sprintf("test/%s-%d", name, i+2), tests: tests}, "-test.run ^("+strings.Join(tests, "|")+")$")
	}
	// This job leaves out only what is named, so it runs examples, fuzz seeds and whatever else the listing has missed.
	run(job{name: "test/" + name, tests: dealt[0]}, "-test.skip ^("+strings.Join(others, "|")+")$")
}

// notedTest is the least time for which a test gets a line of its own among the times.
// A short plan has all quicker tests, and of the others the quickest of each package, up to shortBudget in all.
const notedTest, shortBudget = time.Second, 10 * time.Second

// timeName is a test's name among the times.
func timeName(dir, test string) string {
	return path.Join("test", strings.TrimPrefix(dir, "internal/"), test)
}

// slowTests returns the unmarked tests of a package that a short plan leaves out.
func slowTests(pkg goPackage, usual map[string]cost) (slow []string) {
	took := func(t goTest) time.Duration { return usual[timeName(pkg.dir, t.name)].took }
	var spent time.Duration
	for _, t := range slices.SortedStableFunc(slices.Values(pkg.tests), func(a, b goTest) int { return cmp.Compare(took(a), took(b)) }) {
		if t.long {
			continue
		}
		spent += took(t)
		if spent > shortBudget {
			slow = append(slow, t.name)
		}
	}
	return slow
}

func listPackages() ([]goPackage, error) {
	list := exec.Command("go", words("list -e -json=Dir,Module,TestGoFiles,XTestGoFiles", checked, "./...")...)
	list.Stderr = os.Stderr
	out, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the packages: %w", err)
	}
	var packages []goPackage
	for stream := json.NewDecoder(bytes.NewReader(out)); stream.More(); {
		var listed struct {
			Dir                       string
			Module                    struct{ Dir string }
			TestGoFiles, XTestGoFiles []string
		}
		if err := stream.Decode(&listed); err != nil {
			return nil, err
		}
		files := slices.Concat(listed.TestGoFiles, listed.XTestGoFiles)
		if len(files) == 0 {
			continue
		}
		var pkg goPackage
		if pkg.dir, err = filepath.Rel(listed.Module.Dir, listed.Dir); err != nil {
			return nil, err
		}
		for _, file := range files {
			source, err := os.ReadFile(filepath.Join(listed.Dir, file))
			if err != nil {
				return nil, err
			}
			tests, err := findTests(source)
			if err != nil {
				return nil, fmt.Errorf("%s/%s: %w", pkg.dir, file, err)
			}
			pkg.tests = append(pkg.tests, tests...)
			pkg.needsS3 = pkg.needsS3 || bytes.Contains(source, []byte("bin/versitygw"))
		}
		packages = append(packages, pkg)
	}
	return packages, nil
}

var testName = regexp.MustCompile(`^Test($|\P{Ll})`)

// findTests reads the tests of one file.
func findTests(source []byte) (tests []goTest, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, decl := range file.Decls {
		f, ok := decl.(*ast.FuncDecl)
		if !ok || f.Recv != nil || f.Name.Name == "TestMain" || !testName.MatchString(f.Name.Name) {
			continue
		}
		t := goTest{name: f.Name.Name}
		for _, comment := range cmp.Or(f.Doc, &ast.CommentGroup{}).List {
			if mark, found := strings.CutPrefix(comment.Text, "//ci:"); found {
				if err := t.mark(mark); err != nil {
					return nil, err
				}
			}
		}
		tests = append(tests, t)
	}
	return tests, nil
}

// mark notes one line that began with //ci:. Every mark gives the test a job of its own.
func (t *goTest) mark(mark string) error {
	t.long = true
	word, count, _ := strings.Cut(mark, " ")
	cores, _ := strconv.Atoi(count)
	switch {
	case mark == "long":
	case mark == "alone":
		t.stage = alone
	case word == "cores" && cores > 0:
		t.cores = cores
	default:
		return fmt.Errorf("%s has the mark //ci:%s, which is not long, alone or cores N", t.name, mark)
	}
	return nil
}
