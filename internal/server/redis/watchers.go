package redis

import (
	"fmt"
	"strings"
)

// losesWatches has the starts of the names of libraries that send an EXEC on another connection than its WATCH, with no
// word to their caller, once a node has restarted or a head has moved. That EXEC looks like one that wants no guard.
// journal/libraries.md says how each library was tried.
var losesWatches = []string{"glide", "ioredis"}

// refuseWatch returns the error for a WATCH that the connection's library cannot keep, or else nil.
func (s *Session) refuseWatch() error {
	for _, name := range losesWatches {
		if strings.HasPrefix(strings.ToLower(s.library), name) {
			return fmt.Errorf("ERR %s can lose a WATCH unseen, and its EXEC would then overwrite other writes; "+
				"use a TXN with REQUIRE, or a script", name)
		}
	}
	return nil
}
