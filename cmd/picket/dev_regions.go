package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/wan"
)

type regionFlags struct {
	Regions     bool            `group:"Regions" help:"Deal the nodes and managers out to the regions us, eu and asia, with real delays between them."`
	RoundTrips  []time.Duration `group:"Regions" default:"80ms,160ms,220ms" help:"With --regions: from us to eu, from us to asia, and from eu to asia."`
	Jitter      time.Duration   `group:"Regions" help:"With --regions: the most that is added to a round trip, at random."`
	LossPercent float64         `group:"Regions" help:"With --regions: how many of a hundred packets between regions are lost, such as 0.1."`
}

// Validate is called by the parser of the command line.
func (f regionFlags) Validate() error {
	switch {
	case len(f.RoundTrips) != 3 || slices.Min(f.RoundTrips) < 0:
		return errors.New("--round-trips takes three times, such as 12ms,50ms,60ms")
	case f.Jitter < 0:
		return errors.New("--jitter cannot be negative")
	case !(f.LossPercent >= 0 && f.LossPercent < 100):
		return errors.New("--loss-percent must be at least 0, and below 100")
	}
	return nil
}

func (f regionFlags) geography() wan.Geography {
	if !f.Regions {
		return wan.Geography{}
	}
	geography := wan.Three(f.RoundTrips[0], f.RoundTrips[1], f.RoundTrips[2])
	geography.Jitter, geography.Loss = f.Jitter, f.LossPercent/100
	return geography
}

// usualNodes is one for each replica, or two for each region.
func (f regionFlags) usualNodes() int {
	if f.Regions {
		return 6
	}
	return 5
}

// printRegions says where to connect. A client is in the region of the node that it connects to.
func printRegions(local *cluster.Cluster) {
	for _, region := range local.Config().Geography.Regions {
		var addrs []string
		for _, p := range local.Nodes() {
			if p.Region == region {
				addrs = append(addrs, p.Addr)
			}
		}
		fmt.Printf("  a client in %-4s connects to %s\n", region, strings.Join(addrs, ","))
	}
}
