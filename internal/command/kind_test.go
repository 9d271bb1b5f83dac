package command

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// costlyStrings fails a test that reads a string, which may be a megabyte on the disk.
type costlyStrings struct {
	*kv.Memory
	read func()
}

func (s costlyStrings) Get(key, field []byte) ([]byte, bool) {
	value, ok := s.Memory.Get(key, field)
	if bytes.HasSuffix(value, []byte("save")) {
		s.read()
	}
	return value, ok
}

func TestCommandsThatNeedOnlyAKeysTypeDoNotReadItsValue(t *testing.T) {
	for _, line := range []string{"TYPE k", "EXISTS k", "SETNX k v", "SET k v", "MSET k v", "DEL k", "TTL k", "SCAN 0 TYPE hash"} {
		state := costlyStrings{kv.NewMemory(), func() { t.Errorf("%s read the value", line) }}
		run := func(line string) kv.Batch {
			var r Request
			words := bytes.Fields([]byte(line))
			if scan, err := ParseScan(words); err == nil {
				scan.Page(state)
				return nil
			} else if err := r.Parse(words); err != nil {
				t.Fatal(err)
			}
			effects, _ := r.Execute(state, kv.Turn{}, RESP2, nil)
			return effects
		}
		state.Apply(run("SET k save"))
		run(line)
	}
}
