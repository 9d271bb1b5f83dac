package drill

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/history"
)

// Every chart is drawn in a box of this size, and they all share one time axis.
const (
	chartWidth  = 1000
	chartHeight = 110
)

// axis places times on the charts.
type axis struct{ start, end history.Time }

func (a axis) x(at history.Time) float64 {
	return math.Round(10*chartWidth*min(max(float64(at-a.start)/float64(a.end-a.start), 0), 1)) / 10
}

// label is a mark on either axis.
type label struct {
	At   float64
	Text string
}

func (a axis) labels() (labels []label) {
	length := a.end.Sub(a.start)
	step := time.Duration(roundUp(length.Seconds()/12) * float64(time.Second))
	for at := time.Duration(0); at < length; at += step {
		labels = append(labels, label{a.x(a.start.Add(at)), fmt.Sprintf("%g s", at.Seconds())})
	}
	return labels
}

// roundUp returns the next of 1, 2, 5, 10, 20 and so on.
func roundUp(value float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*power >= value {
				return factor * power
			}
		}
	}
}

type series struct {
	Name, Colour string
	Path         string
	points       []point
}

// point is a value at a time. NaN breaks the line.
type point struct {
	at    history.Time
	value float64
}

func seriesOf[T any](name, colour string, items []T, read func(T) point) series {
	s := series{Name: name, Colour: colour}
	for _, item := range items {
		s.points = append(s.points, read(item))
	}
	return s
}

type chart struct {
	Title  string
	Series []series
	Grid   []label
}

func (a axis) linearChart(title string, all ...series) chart {
	top := 2.0
	for _, s := range all {
		for _, p := range s.points {
			if p.value > top {
				top = roundUp(p.value)
			}
		}
	}
	return a.draw(title, all, []float64{0, top / 2, top}, func(value float64) float64 { return value / top })
}

func (a axis) latencyChart(title string, all ...series) chart {
	const least, decades = 0.1, 5
	return a.draw(title, all, []float64{0.1, 1, 10, 100, 1000, 10000}, func(ms float64) float64 { return math.Log10(ms/least) / decades })
}

// draw takes a scale from values to heights between 0 and 1.
func (a axis) draw(title string, all []series, grid []float64, scale func(float64) float64) chart {
	y := func(value float64) float64 { return math.Round(10*chartHeight*(1-min(max(scale(value), 0), 1))) / 10 }
	c := chart{Title: title, Series: all}
	for _, value := range grid {
		c.Grid = append(c.Grid, label{y(value), fmt.Sprintf("%.7g", value)})
	}
	for i, s := range all {
		var path strings.Builder
		pen := 'M'
		for _, p := range s.points {
			if math.IsNaN(p.value) || p.at > a.end {
				pen = 'M'
				continue
			}
			fmt.Fprintf(&path, "%c%g %g", pen, a.x(p.at), y(p.value))
			pen = 'L'
		}
		all[i].Path = path.String()
	}
	return c
}
