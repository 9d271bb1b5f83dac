package jsonline

import (
	"bytes"
	"io"
	"testing"
)

func TestAnUnfinishedExportNeverLooksWhole(t *testing.T) {
	var out bytes.Buffer
	var marks Marks
	w := Writer{Out: io.MultiWriter(&out, &marks)}
	for range 3 {
		if err := w.Write([]Word{"SET", "a", "1"}); err != nil || out.Len() > 0 && !marks.IsCutShort() {
			t.Fatalf("got %q and %v", out.String(), err)
		}
	}
}
