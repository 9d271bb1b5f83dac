package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

func TestAnEarlierReleasesDoubtGivesTheLastTrustedTime(t *testing.T) {
	dir, trusted := t.TempDir(), time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	storeAndExpect := func(name, text string, want time.Time) {
		t.Helper()
		if err := os.WriteFile(filepath.Join(dir, name), durable.Seal([]byte(text)), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := readLastTime(dir); err != nil || int64(got) != want.UnixNano() {
			t.Errorf("after %s: %v, %v", name, time.Unix(0, int64(got)).UTC(), err)
		}
	}
	if _, err := readLastTime(dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("in an empty folder: %v", err)
	}
	const jump = 48 * time.Hour
	storeAndExpect("clock-jump.json", fmt.Sprintf(`{"shown":%d,"jump":%d}`, trusted.Add(jump).UnixNano(), jump), trusted)
	storeAndExpect(lastTimeFile, `{"trusted":"2027-01-05T13:00:00Z"}`, trusted.Add(time.Hour))
}
