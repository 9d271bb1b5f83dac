package test

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
)

func TestHelpIsAlsoAWord(t *testing.T) {
	t.Parallel()
	for words, want := range map[string]string{"help": "Usage: picket <command>", "help chain split": "Usage: picket chain split"} {
		if out := run(t, clustertest.Binary(t), strings.Fields(words)...); !strings.HasPrefix(out, want) {
			t.Errorf("picket %s printed %s", words, out)
		}
	}
}
