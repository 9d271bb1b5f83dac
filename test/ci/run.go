package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// patience ends a job that hangs. A Go test ends itself before that, and says where it stood.
func (j *job) patience() time.Duration {
	if j.stage == background {
		return 3 * time.Hour // It may get little of a core until all else has ended.
	}
	return 45 * time.Minute
}

// runner carries out jobs, and tells how each went.
type runner struct {
	machine
	logs     string // a folder that gets each job's output
	scratch  string // a folder that has each job's temporary folder
	keepData bool
	watch    *watcher
	idlers   idlers
	out      io.Writer
	began    time.Time
}

// outcome is how one job went.
type outcome struct {
	*job
	err    error
	took   time.Duration
	waits  waits
	output []string // what to show of it
	// testsTook has the time of each test, if the job is a package's.
	testsTook map[string]time.Duration
}

// noteIn adds what a job has cost to the times. One that failed may have ended early, so it keeps its usual cost.
func (o outcome) noteIn(times map[string]cost) {
	times[o.name] = o.usual
	if o.err == nil {
		times[o.name] = cost{o.took, max(o.waits.busy, 0.01)}
	}
	for test, took := range o.testsTook {
		if took >= notedTest {
			times[timeName(o.dir, test)] = cost{took: took}
		}
	}
}

func newRunner(m machine, logs string, keepData bool, out io.Writer) (*runner, error) {
	if err := os.MkdirAll(logs, 0o755); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "picket-ci-")
	if err != nil {
		return nil, err
	}
	watch, err := startWatcher(scratch)
	return &runner{machine: m, logs: logs, scratch: scratch, keepData: keepData, watch: watch, idlers: idlers{watch: watch}, out: out, began: time.Now()}, err
}

func (r *runner) close() {
	r.watch.close()
	os.Remove(r.scratch) // It stays if it has a failed job's data.
}

// runAll goes on after a failure, and reports whether every job passed.
func (r *runner) runAll(ctx context.Context, all []*job) bool {
	jobs := r.sayWhatIsLeftOut(all)
	q, ended := newQueue(jobs, r.cores), make(chan outcome)
	reminder := time.NewTicker(time.Minute)
	defer reminder.Stop()
	started, times := map[*job]time.Time{}, map[string]cost{}
	var failed []outcome
	passed, now := 0, building
	for !q.empty() {
		for j, cores := q.start(); j != nil; j, cores = q.start() {
			r.idlers.moveTo(q.backgroundCores())
			if j.stage == alone || j.stage > now && j.stage != background {
				now = j.stage
				r.watch.flushDisk()
			}
			started[j] = time.Now()
			go func() { ended <- r.run(ctx, j, cores) }()
		}
		r.idlers.moveTo(q.backgroundCores())
		select {
		case o := <-ended:
			doomed := q.end(o.job, o.err == nil)
			o.noteIn(times)
			if o.err == nil {
				passed++
			} else if ctx.Err() == nil {
				failed = append(failed, o)
			}
			if o.err == nil || ctx.Err() == nil {
				r.tell(o, len(doomed))
			}
		case <-reminder.C:
			for j := range q.running {
				if took := time.Since(started[j]); took > 2*j.usual.took+3*time.Minute && (j.stage != background || q.stage() == background) {
					r.say("still running after %v: %s; see %s", took.Round(time.Second), j.name, r.logOf(j))
				}
			}
		}
	}

	r.say("the end; each job's output is in %s/", r.logs)
	fmt.Fprint(r.out, recap(failed))
	summary := fmt.Sprintf("%d passed, %d failed\n", passed, len(jobs)-passed)
	if err := errors.Join(writeTimes(filepath.Join(r.logs, "times"), times), os.WriteFile(filepath.Join(r.logs, "summary"), []byte(summary), 0o644)); err != nil {
		r.say("%v", err)
	}
	fmt.Fprint(r.out, summary)
	return passed == len(jobs)
}

func (r *runner) sayWhatIsLeftOut(all []*job) (rest []*job) {
	var reasons []string
	names := map[string][]string{}
	for _, j := range all {
		if j.leftOut == "" {
			rest = append(rest, j)
			continue
		}
		if names[j.leftOut] == nil {
			reasons = append(reasons, j.leftOut)
		}
		names[j.leftOut] = append(names[j.leftOut], j.name)
	}
	for _, reason := range reasons {
		r.say("left out, since %s: %s", reason, strings.Join(names[reason], " "))
	}
	if len(r.lacks) > 0 {
		r.say("tests may skip, since %s", r.excuse())
	}
	r.say("%d jobs on %d cores", len(rest), len(r.cores))
	return rest
}

func (r *runner) say(format string, args ...any) {
	since := time.Since(r.began)
	fmt.Fprintf(r.out, "%02d:%02d %s\n", int(since.Minutes()), int(since.Seconds())%60, fmt.Sprintf(format, args...))
}

func (r *runner) tell(o outcome, doomed int) {
	word := "ok  "
	if o.err != nil {
		word = "FAIL"
	}
	r.say("%s %-56s %6.1fs  %v", word, o.name, o.took.Seconds(), o.waits)
	const first, last = 80, 120
	if cut := len(o.output) - first - last; cut > 0 {
		o.output = slices.Replace(slices.Clone(o.output), first, first+cut, fmt.Sprintf("... %d more lines ...", cut))
	}
	for _, line := range o.output {
		fmt.Fprintf(r.out, "      | %.1000s\n", line)
	}
	if o.err != nil {
		fmt.Fprintf(r.out, "      %s: %v\n      its output is in %s; to run it alone: .ci/run '^%[1]s$'\n", o.name, o.err, r.logOf(o.job))
	}
	if doomed > 0 {
		fmt.Fprintf(r.out, "      %d jobs need it, and count as failed\n", doomed)
	}
}

func (r *runner) logOf(j *job) string { return filepath.Join(r.logs, j.name+".log") }

// run gives a job a temporary folder of its own, so that nothing of it stays on the disk.
func (r *runner) run(ctx context.Context, j *job, cores []int) outcome {
	o := outcome{job: j}
	temp, err := os.MkdirTemp(r.scratch, "")
	if o.err = errors.Join(ctx.Err(), err); o.err != nil {
		os.Remove(temp)
		return o
	}
	began := time.Now()
	o.waits, o.err = r.execute(ctx, j, cores, temp)
	o.took = time.Since(began)
	r.judge(&o)

	if o.err != nil && r.keepData {
		o.output = append(o.output, "its data is in "+temp)
		return o
	}
	if o.err != nil {
		o.err = errors.Join(o.err, saveLogs(temp, filepath.Join(r.logs, j.name+".files")))
	}
	if err := os.RemoveAll(temp); err != nil {
		o.output = append(o.output, err.Error())
	}
	return o
}

func (r *runner) execute(ctx context.Context, j *job, cores []int, temp string) (waits, error) {
	if err := os.MkdirAll(filepath.Dir(r.logOf(j)), 0o755); err != nil {
		return waits{}, err
	}
	log, err := os.Create(r.logOf(j))
	if err != nil {
		return waits{}, err
	}
	defer log.Close()

	ctx, cancel := context.WithTimeoutCause(ctx, j.patience(), fmt.Errorf("it had not ended after %v", j.patience()))
	defer cancel()
	argv, env := words("chrt --idle 0", j.argv), []string{fmt.Sprint("GOMAXPROCS=", j.cores)}
	if j.stage != background {
		var list []string
		for _, core := range cores {
			list = append(list, strconv.Itoa(core))
		}
		argv, env = words("taskset -c", strings.Join(list, ","), j.argv), nil
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = slices.Concat(cmd.Environ(), env, j.env, []string{"TMPDIR=" + temp})
	// The session tells the job's processes from all others, though a cluster's have process groups of their own.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return waits{}, err
	}
	if j.stage == background {
		defer r.idlers.remove(cmd.Process.Pid)
		if err := r.idlers.add(cmd.Process.Pid); err != nil {
			cmd.Process.Kill()
			cmd.Wait()
			return waits{}, err
		}
	}
	tally := r.watch.begin(cmd.Process.Pid, cores)
	if err = cmd.Wait(); err != nil {
		err = errors.Join(err, context.Cause(ctx))
	}
	measured := r.watch.end(tally, cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime())
	r.watch.killSession(cmd.Process.Pid)
	return measured, err
}

// judge reads a job's output. A test that did not run fails its job, since `go test` would call that a success.
func (r *runner) judge(o *outcome) {
	text, err := os.ReadFile(r.logOf(o.job))
	o.err = errors.Join(o.err, err)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	if o.tests == nil {
		if o.err != nil {
			o.output = lines
		}
		return
	}
	log := readTestLog(lines)
	if strings.HasPrefix(o.name, "test/") && o.dir != "" {
		o.testsTook = log.took
	}
	switch absent := missing(o.tests, lines); {
	case o.err != nil:
		o.output = log.trouble
	case len(absent) > 0:
		o.err = fmt.Errorf("these tests did not run: %s", strings.Join(absent, " "))
	case len(log.skipped) > 0 && len(r.lacks) == 0:
		o.output, o.err = log.skipped, errors.New("a test skipped, on a machine that can run them all")
	default:
		for _, skipped := range log.skipped {
			o.output = append(o.output, "left out: "+skipped)
		}
	}
}

// logName leaves out the logs of the store, which are data. Their names begin with a number.
var logName = regexp.MustCompile(`^\D.*\.(log|jsonl)$`)

// saveLogs copies the processes' logs and the clients' records that a failed job has left in its temporary folder.
func saveLogs(temp, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(temp), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !logName.MatchString(entry.Name()) {
			return err
		}
		text, err := os.ReadFile(filepath.Join(temp, path))
		if err != nil {
			return err
		}
		return errors.Join(os.MkdirAll(filepath.Join(to, filepath.Dir(path)), 0o755), os.WriteFile(filepath.Join(to, path), text, 0o644))
	})
}
