package main

import (
	"strings"
	"testing"
)

func TestOnlyTheBeginningOfAPipelineMayTakeEffect(t *testing.T) {
	var ops []op
	for _, token := range []string{"a", "b", "c"} {
		ops = append(ops, command("", "APPEND", "log", token))
	}
	for log, sound := range map[string]bool{"": true, "a x b": true, "a b c": true, "b": false, "a c": false, "b a": false} {
		if _, err := appliedPrefix(ops, strings.Fields(log)); (err == nil) != sound {
			t.Errorf("of the log %q, the check says %v", log, err)
		}
	}
}
