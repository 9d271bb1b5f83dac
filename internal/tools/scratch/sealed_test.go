package scratch

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// A command that is killed leaves the files as they are before Close.
func TestATemporaryTablesFilesShowNoKeyOrValue(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "table")
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	table, err := Temporary(dir)
	check(err)
	rows := map[string]string{}
	for range 3 {
		for range 300 {
			key, value := rand.Text(), rand.Text()
			rows[key] = value
			check(table.Set([]byte(key), []byte(value), pebble.NoSync))
		}
		check(table.db.Flush())
	}
	check(table.db.Compact(t.Context(), []byte{0}, []byte{255}, false))

	files, err := os.ReadDir(dir)
	check(err)
	var stored []byte
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if !os.IsNotExist(err) { // Pebble is deleting what it has compacted.
			check(err)
		}
		stored = append(stored, content...)
	}
	shown, kept := 0, 0
	check(table.Walk(nil, nil, func(key, value []byte) bool {
		if bytes.Contains(stored, key) || bytes.Contains(stored, value) {
			shown++
		}
		if rows[string(key)] == string(value) {
			kept++
		}
		return true
	}))
	if shown > 0 || kept != len(rows) || len(stored) < 30*len(rows) {
		t.Errorf("of %d rows the table has %d, and its %d bytes of files show %d", len(rows), kept, len(stored), shown)
	}
	check(table.Close())
}
