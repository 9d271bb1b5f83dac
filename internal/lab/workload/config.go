package workload

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// The limits on the 99th percentile of latency.
const (
	ReadLimit  = 5 * time.Millisecond
	WriteLimit = 25 * time.Millisecond
)

// Config shapes the workload. Start from DefaultConfig.
type Config struct {
	// Seed names the players and decides their data. With 0, Load draws a new one.
	Seed    uint64 `json:"seed"`
	Players int    `json:"players"`
	// IdlePercent of the players get no ordinary traffic. They are loaded and checked, and a Job reaches them.
	IdlePercent int `json:"idle_percent,omitempty"`
	// Zipf is the skew of the players' popularity; 0 makes them all alike.
	Zipf float64 `json:"zipf"`
	// HotShift, if set, is how often other players become the popular ones.
	HotShift        time.Duration `json:"hot_shift_ns"`
	InventoryMedian int           `json:"inventory_median"`
	InventoryMax    int           `json:"inventory_max"`
	SaveBytes       int           `json:"save_bytes"` // the mean; 0 for players without saves
	ReadsPerWrite   float64       `json:"reads_per_write"`
	// RepeatPercent of the writes are sent again once they have been answered.
	// If LateRepeat is set, a tenth of those wait so long first.
	RepeatPercent int           `json:"repeat_percent"`
	LateRepeat    time.Duration `json:"late_repeat_ns,omitempty"`
	// Job, if set, runs beside the ordinary traffic, and takes JobRate turns a second.
	Job     Job     `json:"job,omitempty"`
	JobRate float64 `json:"job_rate,omitempty"`
	// JobAgain starts a job over once it has reached every player, so that it lasts as long as the run.
	JobAgain bool `json:"job_again,omitempty"`

	// Rate is the operations that arrive each second, over all parts.
	Rate float64 `json:"rate"`
	// Shape, if set, cuts Duration into equal parts, and multiplies Rate in each. The warm-up runs as the first part does.
	Shape []float64 `json:"shape,omitempty"`
	// InFlight, if set, closes the loop: Rate is ignored, and this part keeps so many operations open.
	InFlight int `json:"in_flight"`
	// Lanes is how many sets of connections the generator uses; 0 suits the rate.
	Lanes int `json:"lanes"`
	// Tick is the least time between two flushes of a lane; 0 suits the rate.
	Tick time.Duration `json:"tick_ns"`

	Warmup time.Duration `json:"warmup_ns"`
	// Duration is how long Drive measures; 0 means until its context ends.
	Duration time.Duration `json:"duration_ns"`
	// Interval is the step of the timeline.
	Interval time.Duration `json:"interval_ns"`

	// Part, counted from 0, is this generator's place among Parts that share
	// a Seed. Each owns its players outright, and so can check them alone.
	Part  int `json:"part"`
	Parts int `json:"parts"`
	// OwnChains puts this part's players on chains of its own, so that it talks to few nodes.
	OwnChains bool `json:"own_chains,omitempty"`
	// OwnCell does the same with Cells, which has the slots of each.
	OwnCell bool           `json:"own_cell,omitempty"`
	Cells   [][]view.Range `json:"-"`
	// Unmetered leaves the servers' CPU time uncounted, which spares part 0 a connection to every node.
	Unmetered bool `json:"unmetered,omitempty"`

	Hooks `json:"-"`
}

// Hooks let a caller follow a run. Each may be nil.
type Hooks struct {
	// OnProgress hears how far a stage has come.
	OnProgress func(stage string, done, total int)
	// OnInterval hears each step of the timeline as it ends.
	OnInterval func(Interval)
	// OnError hears of every failed attempt that Drive measures, one at a time. It must not block.
	OnError func(Failure)
}

// DefaultConfig is the store workload at its peak.
func DefaultConfig() Config {
	return Config{
		Players:         20_000,
		Zipf:            0.8,
		InventoryMedian: 60,
		InventoryMax:    2000,
		SaveBytes:       10_500,
		ReadsPerWrite:   24,
		RepeatPercent:   1,
		Rate:            625_000,
		Duration:        30 * time.Second,
		Interval:        time.Second,
		Parts:           1,
	}
}

// Validate says what is wrong with the configuration.
func (c Config) Validate() error {
	switch {
	case c.Part < 0 || c.Part >= c.Parts:
		return errors.New("the part must be one of the parts")
	case c.Parts > 1 && c.Seed == 0:
		return errors.New("the parts of one run need a shared seed")
	case c.IdlePercent < 0 || c.IdlePercent > 99:
		return errors.New("the share of idle players must be between 0 and 99 percent")
	case c.activePlayers() < c.Parts:
		return errors.New("there must be at least one active player for each part")
	case c.InventoryMedian < 1 || c.InventoryMax < c.InventoryMedian:
		return errors.New("the median inventory must be between 1 and the largest")
	case c.SaveBytes != 0 && (c.SaveBytes < minSaveBytes || c.SaveBytes > maxSaveBytes):
		return errors.New("the mean save must be between 100 and 500,000 bytes, or 0 for none")
	case c.RepeatPercent < 0 || c.RepeatPercent > 100:
		return errors.New("the share of writes that are repeated must be between 0 and 100 percent")
	case len(c.Shape) > 0 && (slices.Min(c.Shape) <= 0 || c.Duration == 0 || c.InFlight > 0):
		return errors.New("a shape needs a rate, a duration, and factors above zero")
	case !slices.Contains([]Job{"", CreditAll, Logins, Collectors}, c.Job):
		return errors.New("the job must be credit-all, logins or collectors")
	case c.Job != "" && (c.JobRate <= 0 || c.Parts > 1):
		return errors.New("a job needs a rate above zero, and cannot be split into parts")
	case c.Rate <= 0 && c.InFlight <= 0:
		return errors.New("the rate must be above zero")
	case c.Interval < 10*time.Millisecond:
		return errors.New("the interval must be at least 10ms")
	case min(c.Zipf, c.ReadsPerWrite) < 0 || min(c.InFlight, c.Lanes) < 0 || min(c.HotShift, c.Tick, c.Warmup, c.Duration, c.LateRepeat) < 0:
		return errors.New("no count or time may be negative")
	}
	return nil
}

func (c Config) activePlayers() int { return c.Players - c.Players*c.IdlePercent/100 }

// factor returns what Shape multiplies the rate by, so long after the end of the warm-up.
func (c *Config) factor(elapsed time.Duration) float64 {
	if len(c.Shape) == 0 {
		return 1
	}
	part := int(max(elapsed, 0)) * len(c.Shape) / int(c.Duration)
	return c.Shape[min(part, len(c.Shape)-1)]
}

func (c Config) highestFactor() float64 {
	if len(c.Shape) == 0 {
		return 1
	}
	return slices.Max(c.Shape)
}

// lanes returns how many lanes carry this part's rate. Each stands for one game
// back end, with its own connections.
func (c Config) lanes(rate float64) int {
	const (
		ratePerLane     = 125_000
		inFlightPerLane = 256
		mostLanes       = 16
	)
	switch {
	case c.InFlight > 0 && c.Lanes > 0:
		return min(c.Lanes, c.InFlight)
	case c.InFlight > 0:
		return min((c.InFlight+inFlightPerLane-1)/inFlightPerLane, mostLanes)
	case c.Lanes > 0:
		return c.Lanes
	}
	return int(min(math.Ceil(rate/ratePerLane), mostLanes))
}

// tick returns the time between a lane's flushes. A back end that pipelines by
// itself batches more the busier it is, and sends at once when it is idle.
// The wait counts as latency.
func (c *Config) tick(laneRate float64) time.Duration {
	if c.Tick > 0 {
		return c.Tick
	}
	return min(time.Duration(4*laneRate), 500*time.Microsecond)
}
