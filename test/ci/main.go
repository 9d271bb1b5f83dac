// Command ci runs the project's checks as one queue of jobs.
// `make test` and .ci/run call it, and CONTRIBUTING.md says how to use them.
//
// It works in the root of the repository, and on the cores that it was started on.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
)

const logDir = "ci-logs"

func main() {
	log.SetFlags(0)
	short := flag.Bool("short", false, "run only the quick lints, and the quickest tests of each package")
	list := flag.Bool("list", false, "name the jobs, with their cores, usual times and commands, and run none")
	keep := flag.Bool("keep", false, "keep a failed job's data, and not only its logs; a drill's can take several GB")
	flag.Usage = func() {
		log.Print("usage: .ci/run [flags] [PATTERN...]\nRuns the jobs whose names match any of the regular expressions, or else all.")
		flag.PrintDefaults()
	}
	flag.Parse()

	m, err := inspectMachine()
	must(err)
	usual, err := readTimes(".ci/times")
	must(err)
	jobs, err := catalogue(m, *short, usual)
	must(err)
	jobs, err = choose(jobs, flag.Args())
	must(err)
	if *list {
		printJobs(jobs)
		return
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	r, err := newRunner(m, logDir, *keep, os.Stdout)
	must(err)
	passed := r.runAll(ctx, jobs)
	r.close()
	if !passed {
		os.Exit(1)
	}
}

// choose returns the jobs that match a pattern, and those that they need.
func choose(all []*job, patterns []string) ([]*job, error) {
	if len(patterns) == 0 {
		return all, nil
	}
	chosen := map[*job]bool{}
	var add func(*job)
	add = func(j *job) {
		chosen[j] = true
		for _, needed := range j.needs {
			add(needed)
		}
	}
	for _, text := range patterns {
		pattern, err := regexp.Compile(text)
		if err != nil {
			return nil, err
		}
		found := false
		for _, j := range all {
			if pattern.MatchString(j.name) {
				add(j)
				found = true
			}
		}
		if !found {
			return nil, errors.New("no job's name matches " + text + "; `.ci/run -list` names them")
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(j *job) bool { return !chosen[j] }), nil
}

func printJobs(jobs []*job) {
	for _, j := range jobs {
		what := j.command()
		if j.leftOut != "" {
			what = "left out: " + j.leftOut
		}
		how := fmt.Sprint(j.shared, " shared")
		if j.stage == background {
			how = "idle"
		} else if j.quiet {
			how = "quiet"
		}
		fmt.Printf("%-60s %2d cores %-8s %6v  %s\n", j.name, j.cores, how, j.usual.took, what)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
