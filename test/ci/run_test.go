package main

import (
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

// runJobs returns what the runner printed, and the folder of its logs.
func runJobs(t *testing.T, lacks []string, jobs ...*job) (passed bool, printed, logs string) {
	m, err := inspectMachine()
	if err != nil {
		t.Fatal(err)
	}
	m.lacks, logs = lacks, t.TempDir()
	for _, j := range jobs {
		j.cores = 1
	}
	var out strings.Builder
	r, err := newRunner(m, logs, false, &out)
	if err != nil {
		t.Fatal(err)
	}
	passed = r.runAll(t.Context(), jobs)
	r.close()
	if _, err := os.Stat(r.scratch); err == nil {
		t.Error("the temporary folder is still there")
	}
	return passed, out.String(), logs
}

func expect(t *testing.T, printed string, wanted map[string]bool) {
	t.Helper()
	for text, want := range wanted {
		if strings.Contains(printed, text) != want {
			t.Errorf("the output has %q: %t\n%s", text, !want, printed)
		}
	}
}

func TestARunGoesOnAfterAFailure(t *testing.T) {
	broken := &job{name: "a/broken", usual: cost{took: time.Hour}, argv: shell(`echo why; echo said >$TMPDIR/n1.log; echo data >$TMPDIR/0006-1fde.log; exit 3`)}
	passed, printed, logs := runJobs(t, nil, broken,
		&job{name: "needy", argv: words("true"), needs: []*job{broken}},
		&job{name: "absent", argv: words("no-such-program")},
		&job{name: "too big", leftOut: "it is", argv: words("false")},
		&job{name: "pinned", argv: shell(`echo chatter; test $(nproc) = 1; ! read`)})
	if passed || !strings.HasSuffix(printed, "\n1 passed, 3 failed\n") {
		t.Errorf("passed: %t\n%s", passed, printed)
	}
	expect(t, printed, map[string]bool{"FAIL a/broken": true, "| why": true, "FAIL absent": true, "ok   pinned": true, "chatter": false, "left out, since it is: too big": true})
	if kept, _ := filepath.Glob(filepath.Join(logs, "a/broken.files/*")); len(kept) != 1 || filepath.Base(kept[0]) != "n1.log" {
		t.Errorf("it kept %v", kept)
	}
}

func TestAJobLeavesNoProcessBehind(t *testing.T) {
	// The lock is free once the process that holds it, in a group of its own, has ended.
	lock := filepath.Join(t.TempDir(), "lock")
	leaver := &job{name: "leaver", argv: shell("exec 9>" + lock + "; flock 9; set -m; sleep 600 &")}
	if passed, printed, _ := runJobs(t, nil, leaver, &job{name: "next", needs: []*job{leaver}, argv: words("flock -w 120", lock, "true")}); !passed {
		t.Error(printed)
	}
}

func TestTheBackgroundIsIdleAndLeavesAQuietJobsCores(t *testing.T) {
	// The idler has a child, which says where it may run once the quiet job has begun.
	dir := t.TempDir()
	const await = "await() { for _ in $(seq 1200); do test -s $1 && return; sleep 0.1; done; false; }; "
	const cores = `/usr/bin/python3 -c 'import os; print(*os.sched_getaffinity(0), sep="\n")'`
	first := &job{name: "first", argv: shell(await + "await " + dir + "/began")}
	quiet := &job{name: "quiet", quiet: true, needs: []*job{first}, argv: shell(await + cores + " >" + dir + "/quiet; await " + dir + "/idler")}
	idler := &job{name: "idler", stage: background, argv: shell(await + "cd " + dir + "; (echo >began; await quiet; " + cores + " >idler) & wait $!; " +
		"chrt -p $$ | grep SCHED_IDLE; test ! -e /proc/self/autogroup || until grep 'nice 19' /proc/self/autogroup; do test $SECONDS -lt 240; done")}
	if runtime.NumCPU() == 1 {
		t.Skip("it needs two cores")
	}
	if passed, printed, _ := runJobs(t, nil, first, quiet, idler); !passed {
		t.Fatal(printed)
	}
	its, _ := os.ReadFile(dir + "/quiet")
	others, _ := os.ReadFile(dir + "/idler")
	if all := strings.Fields(string(others)); len(all) != runtime.NumCPU()-1 || slices.Contains(all, strings.TrimSpace(string(its))) {
		t.Errorf("the quiet job had %q, and the background %q", its, others)
	}
}

func TestAShortPlanLeavesOutWhatARunHasFoundSlow(t *testing.T) {
	log := readTestLog([]string{
		"--- PASS: TestQuick (0.20s)", "--- PASS: TestSlow (7.00s)", "--- PASS: TestMiddling (4.00s)",
		"--- PASS: TestParent (0.00s)", "    --- PASS: TestParent/a (5.00s)", "    --- PASS: TestParent/b (5.00s)",
	})
	times, pkg := map[string]cost{}, goPackage{dir: "internal/p"}
	outcome{job: &job{name: "test/p-2", dir: pkg.dir}, testsTook: log.took}.noteIn(times)
	for _, name := range strings.Fields("TestQuick TestSlow TestMiddling TestParent TestNew") {
		pkg.tests = append(pkg.tests, goTest{name: name})
	}
	for short, want := range map[bool]string{true: "TestQuick TestMiddling TestNew", false: "TestQuick TestSlow TestMiddling TestParent TestNew"} {
		p := &plan{machine: machine{cores: numbered(2)}, short: short, usual: times}
		p.addPackage(pkg)
		j := p.jobs[len(p.jobs)-1]
		if got := strings.Join(j.tests, " "); got != want || strings.Contains(j.command(), "TestSlow") != short || j.shared != 0 {
			t.Errorf("short: %t; it expects %s of %s, and shares %d cores", short, got, j.command(), j.shared)
		}
	}
}

func TestTimesAreReadAsWritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "times")
	want := map[string]cost{"a": {90 * time.Second, 1.25}, "b": {took: time.Second}}
	if err := writeTimes(path, want); err != nil {
		t.Fatal(err)
	}
	if got, err := readTimes(path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestATestThatDoesNotRunFailsItsJob(t *testing.T) {
	const output = "=== RUN   TestA\n    a_test.go:1: fine\n--- PASS: TestA (0.00s)\n=== RUN   TestB\n    b_test.go:1: no mount\n--- SKIP: TestB (0.00s)\nPASS\n"
	for _, c := range []struct {
		lacks, tests []string
		passes       bool
		says         string
	}{
		{nil, []string{"TestA"}, false, "| TestB: b_test.go:1: no mount"},
		{[]string{"root"}, []string{"TestA", "TestB"}, true, "left out: TestB: b_test.go:1: no mount"},
		{[]string{"root"}, []string{"TestA", "Test"}, false, "these tests did not run: Test\n"},
	} {
		passed, printed, _ := runJobs(t, c.lacks, &job{name: "tests", tests: c.tests, argv: []string{"printf", "%s", output}})
		if expect(t, printed, map[string]bool{c.says: true}); passed != c.passes {
			t.Errorf("passed: %t\n%s", passed, printed)
		}
	}
}

func TestOnlyTheFailuresOutputIsShown(t *testing.T) {
	log := readTestLog([]string{
		"=== RUN   TestA", "=== PAUSE TestA", "=== RUN   TestB", "b first", "=== CONT  TestA", "a", "=== NAME  TestB", "b again",
		"--- PASS: TestA (1.00s)", "--- FAIL: TestB (1.00s)", "panic: at the end",
	})
	if want := []string{"b first", "b again", "--- FAIL: TestB (1.00s)", "panic: at the end"}; !reflect.DeepEqual(log.trouble, want) {
		t.Errorf("got %q, want %q", log.trouble, want)
	}
}

func TestMarks(t *testing.T) {
	tests, err := findTests([]byte(`package p
func TestMain(m *testing.M) {}
func TestShort(t *testing.T) {}
// TestLong says why.
//
//ci:long
func TestLong(t *testing.T) {}
//ci:cores 8
func TestWide(t *testing.T) {}
//ci:alone
func TestTight(t *testing.T) {}`))
	want := []goTest{{name: "TestShort"}, {name: "TestLong", long: true}, {name: "TestWide", long: true, cores: 8}, {name: "TestTight", long: true, stage: alone}}
	if err != nil || !reflect.DeepEqual(tests, want) {
		t.Errorf("got %v, %v; want %v", tests, err, want)
	}
	if _, err := findTests([]byte("package p\n//ci:lnog\nfunc TestX(t *testing.T) {}")); err == nil {
		t.Error("a misspelt mark was taken")
	}
}

func TestAPatternBringsWhatItsJobsNeed(t *testing.T) {
	build := &job{name: "build"}
	all := []*job{build, {name: "drill/kill", needs: []*job{build}}, {name: "drill/pause"}}
	if chosen, err := choose(all, []string{"kill"}); err != nil || !reflect.DeepEqual(chosen, all[:2]) {
		t.Errorf("got %v, %v", chosen, err)
	}
	if _, err := choose(all, []string{"kill", "nothing"}); err == nil {
		t.Error("a pattern that matches nothing was taken")
	}
}
