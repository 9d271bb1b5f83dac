package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledReaderOfTheLogStopsNobody(t *testing.T) {
	const lines = 5000
	reader, pipe := io.Pipe()
	defer time.AfterFunc(time.Minute, func() { reader.Close() }).Stop()
	log := &logFile{out: pipe}
	for i := range lines {
		fmt.Fprintf(log, "%01000d\n", i)
	}
	kept, dropped, last := 0, 0, ""
	for out := bufio.NewScanner(reader); kept+dropped < lines && out.Scan(); {
		if _, count, found := strings.Cut(out.Text(), " lines="); found {
			var more int
			fmt.Sscan(count, &more)
			dropped += more
		} else if kept++; out.Text() <= last {
			t.Fatalf("line %d is out of order", kept)
		} else {
			last = out.Text()
		}
	}
	if kept+dropped != lines || kept < 1000 || dropped == 0 {
		t.Errorf("of %d lines, %d were kept and %d counted as dropped", lines, kept, dropped)
	}
}

func TestAStalledReaderOfTheLogKeepsNoProcessFromDying(t *testing.T) {
	reader, pipe := io.Pipe()
	defer reader.Close()
	rescue := time.AfterFunc(time.Minute, func() { reader.Close() })
	(&logFile{out: pipe}).lastWords().Error("the disk failed")
	if !rescue.Stop() {
		t.Error("its last words waited for the reader")
	}
}

// slowOutput takes longer for a line than a logger waits.
type slowOutput struct{ lines chan string }

func (s slowOutput) Write(line []byte) (int, error) {
	time.Sleep(exitWait / 2)
	s.lines <- string(line)
	return len(line), nil
}

func TestLastWordsReachASlowReaderBeforeTheProcessEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		out := slowOutput{make(chan string, 1)}
		(&logFile{out: out}).lastWords().Error("a page is bad")
		if written := len(out.lines) == 1; !strings.Contains(<-out.lines, "a page is bad") || !written {
			t.Error("the process would have ended without them")
		}
	})
}
