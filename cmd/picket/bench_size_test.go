package main

import (
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

func TestALoadSaysHowMuchItWillWrite(t *testing.T) {
	c := workload.DefaultConfig()
	c.Players, c.Rate, c.Warmup, c.Duration = 20_000, 625_000, 5*time.Second, 30*time.Second
	doubled := c
	doubled.Shape = []float64{1, 3}
	for want, got := range map[string]string{
		"about 2.2 GB, so each replica takes up to 6.6 GB": describeWrites([]benchRun{{config: c}}, false),
		"about 4.6 GB":           describeWrites([]benchRun{{config: c}, {config: doubled}}, false),
		"54 MB for each million": describeWrites([]benchRun{{config: c}}, true),
		"about 9.1 GB to here":   describeTraffic(c, 3, "here"),
	} {
		if !strings.Contains(got, want) {
			t.Errorf("got %q, want %q in it", got, want)
		}
	}
}
