package pipeline

import (
	"time"

	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/traffic"
)

// Course makes a call a traffic.Request. It is asked only of a slow one, and uses only times that the call keeps anyway.
func (c *call) Course() traffic.Course {
	course := traffic.Course{Stages: []traffic.Stage{{Name: "queued"}}}
	then := func(name string, began time.Duration) {
		course.Stages = append(course.Stages, traffic.Stage{Name: name, Began: began})
	}
	switch givenUp := c.State() == lane.Running; { // Such a call's other fields still belong to whoever has it.
	case c.link != nil:
		then("forwarded", c.started)
		course.Via = c.link.Node
	case c.State() == lane.Held && c.failure != nil:
	case c.Writes && !givenUp && c.write.ran:
		then("head", c.started)
		then("commit", c.write.ranAt)
		course.AwaitedMates = true
	case c.Writes:
		then("head", c.started)
		course.AwaitedMates = true
	default:
		then("read", c.started)
		course.AwaitedMates = c.reading
	}
	return course
}
