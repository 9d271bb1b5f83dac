package exit

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// RunBelowInit is for a container's first process, whose end is the end of all the others. It runs this command line
// again as a child, passes signals on, and returns the child's exit code once its watcher has had its say.
// Signalled ends with the first SIGINT or SIGTERM, which may have come already.
func RunBelowInit(signalled context.Context) (code int, err error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT)
	signal.Ignore(syscall.SIGHUP) // The child inherits that, and so cannot die of one before it has its handler.
	self, err := os.Executable()
	if err != nil || signalled.Err() != nil {
		return 0, err
	}
	child, err := os.StartProcess(self, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	if err != nil {
		return 0, err
	}
	signal.Notify(signals, syscall.SIGHUP)
	go func() {
		for s := range signals {
			child.Signal(s)
		}
	}()
	code = codeOf(awaitChild(child.Pid))
	alone := make(chan struct{})
	go func() {
		awaitChild(0) // No child has that PID, so this returns when none is left.
		close(alone)
	}()
	select {
	case <-alone:
	case <-time.After(Outlasts):
	}
	return code, nil
}
