package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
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
