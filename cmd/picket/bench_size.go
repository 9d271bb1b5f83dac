package main

import (
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// These are rough means of the store workload, in bytes unless they count something.
const (
	playerBytes    = 1000
	itemBytes      = 40
	savesPerPlayer = 4.5
	writeBytes     = 300 // with its request ID
	savesPerWrite  = 0.1
	// diskCopies counts a node's log and its change feed, beside its tables.
	diskCopies = 3
)

func loadBytes(c workload.Config) float64 {
	return float64(c.Players) * (playerBytes + itemBytes*float64(c.InventoryMedian) + savesPerPlayer*float64(c.SaveBytes))
}

func bytesPerOperation(c workload.Config) float64 {
	return (writeBytes + savesPerWrite*float64(c.SaveBytes)) / (1 + c.ReadsPerWrite)
}

// describeWrites says what a benchmark's runs will take of a cluster's disks.
func describeWrites(runs []benchRun, search bool) string {
	first := runs[0].config
	var operations float64
	for _, run := range runs {
		c := run.config
		if search || c.InFlight > 0 || c.Duration == 0 {
			return fmt.Sprintf("this writes about %s of players, and then %s for each million operations. Each replica takes up to %d times that on disk",
				roughBytes(loadBytes(first)), roughBytes(1e6*bytesPerOperation(first)), diskCopies)
		}
		mean := 1.0
		for i, factor := range c.Shape {
			mean += (factor - mean) / float64(i+1)
		}
		operations += c.Rate * mean * (c.Warmup + c.Duration).Seconds()
	}
	total := loadBytes(first) + operations*bytesPerOperation(first)
	return fmt.Sprintf("this writes about %s, so each replica takes up to %s on disk, with its log and its feed", roughBytes(total), roughBytes(diskCopies*total))
}

// describeTraffic is describeWrites for a load with no end, on a cluster that is all in one folder.
func describeTraffic(c workload.Config, replicas int, dir string) string {
	copies := float64(replicas * diskCopies)
	return fmt.Sprintf("the traffic writes about %s to %s at once, and then up to %s an hour", roughBytes(copies*loadBytes(c)), dir,
		roughBytes(copies*c.Rate*time.Hour.Seconds()*bytesPerOperation(c)))
}

func roughBytes(n float64) string {
	if n < 1e9 {
		return fmt.Sprintf("%.0f MB", max(n/1e6, 1))
	}
	return fmt.Sprintf("%.1f GB", n/1e9)
}
