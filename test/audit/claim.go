package main

import (
	"fmt"
	"time"
)

// claim is what promise 3 or 4 says of a stretch of time: that some op was served in it, or none.
type claim struct {
	text     string
	from, to time.Duration
	covers   func(*op) bool
	served   bool
}

func (c claim) check(ops []op) error {
	for i := range ops {
		if o := &ops[i]; o.call >= c.from && o.done <= c.to && o.served() && c.covers(o) {
			if c.served {
				return nil
			}
			return fmt.Errorf("served: %s, yet %v", c.text, o)
		}
	}
	if c.served {
		return fmt.Errorf("not served: %s, yet nothing was from %v to %v", c.text, c.from, c.to)
	}
	return nil
}
