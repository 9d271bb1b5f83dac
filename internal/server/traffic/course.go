package traffic

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// Request is a data command that can say how it spent its time.
type Request interface{ Course() Course }

// Course is the way that a request has taken, in its last attempt.
type Course struct {
	Stages []Stage // in order; each lasts until the next begins
	// Via is the node that it was forwarded to, if any.
	Via string
	// AwaitedMates says that other members may have held it up.
	AwaitedMates bool
}

// Stage is a part of a Course. It began at that uptime.
type Stage struct {
	Name  string
	Began time.Duration
}

// slowRequest is what the slow log says of a request beside its words.
type slowRequest struct {
	id, key  []byte
	user     string
	from, to time.Duration // the uptimes between which it kept its connection waiting
	course   Course
	latePeer string
}

// String is shown as a last argument, as Redis shows its own remarks. A seventh field would break some clients.
func (s slowRequest) String() string {
	var facts []string
	if s.id != nil && !s.idNamesTag() {
		facts = append(facts, fmt.Sprintf("id=%+q", s.id[:min(len(s.id), slowBytesKept)]))
	}
	facts = append(facts, "user="+cmp.Or(s.user, "default"))
	began := s.from
	for i, stage := range s.course.Stages {
		ended := s.to
		if i+1 < len(s.course.Stages) {
			ended = min(max(s.course.Stages[i+1].Began, began), s.to)
		}
		facts = append(facts, fmt.Sprintf("%s=%.1fms", stage.Name, (ended-began).Seconds()*1000))
		began = ended
	}
	if s.course.Via != "" {
		facts = append(facts, "via="+s.course.Via)
	}
	if s.latePeer != "" {
		facts = append(facts, "waited-for="+s.latePeer)
	}
	return "(" + strings.Join(facts, " ") + ")"
}

// idNamesTag keeps a hash tag out of the log: see wordsToKeep. An ID by itself outlasts an erasure anyway.
func (s slowRequest) idNamesTag() bool {
	const shortestName = 4 // Any UUID has shorter ones by chance.
	tag := view.TagOf(s.key)
	return view.TagOf(s.id) != nil || len(tag) >= shortestName && bytes.Contains(s.id, tag)
}
