package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestALoadIsAppliedAtMostOnce(t *testing.T) {
	const ask, loaded, stale = "TICKET", "+shop", "-STALE a"
	for name, test := range map[string]struct {
		script, sent []string
		want         error
	}{
		"a retry keeps its ticket":      {[]string{":7", hangUp, loaded}, []string{ask, "TICKET 7 code", "TICKET 7 code"}, nil},
		"and takes no new one in doubt": {[]string{":7", hangUp, stale}, []string{ask, "TICKET 7 code", "TICKET 7 code"}, ErrInDoubt},
		"but does with no doubt":        {[]string{":7", stale, ":8", loaded}, []string{ask, "TICKET 7 code", ask, "TICKET 8 code"}, nil},
		"an older node loads":           {[]string{"-ERR Missing library metadata", "-UNAVAILABLE a", "-ERR a", loaded}, []string{ask, "REPLACE code", ask, "REPLACE code"}, nil},
		"and is not asked twice":        {[]string{":7", "-ERR Unknown option given: TICKET", hangUp}, []string{ask, "TICKET 7 code", "REPLACE code"}, ErrInDoubt},
	} {
		ctx, cancel := context.WithCancel(t.Context())
		node := &scriptedNode{giveUp: cancel, script: test.script}
		err := node.dial(t).LoadFunctions(ctx, "code")
		cancel()
		node.mu.Lock()
		var sent []string
		for _, words := range node.requests {
			sent = append(sent, strings.Join(words[2:], " "))
		}
		node.mu.Unlock()
		if !errors.Is(err, test.want) || !slices.Equal(sent, test.sent) {
			t.Errorf("%s: got %v after %q", name, err, sent)
		}
	}
}
