package manager

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
)

func TestAPageThatGoesBadInAnOpenLogIsReported(t *testing.T) {
	for name, use := range map[string]func(summedLog) error{
		"read":   func(log summedLog) error { return log.GetLog(1, new(raft.Log)) },
		"append": func(log summedLog) error { return log.StoreLog(&raft.Log{Index: 2}) },
		"term":   func(log summedLog) error { return log.SetUint64(termKey, 2) },
		"trim":   func(log summedLog) error { return log.DeleteRange(1, 1) },
	} {
		path := filepath.Join(t.TempDir(), "raft.db")
		log, err := openSummedLog(path)
		if err == nil {
			err = log.StoreLog(&raft.Log{Index: 1})
		}
		if err == nil {
			err = os.Truncate(path, int64(2*os.Getpagesize()))
		}
		if err != nil {
			t.Fatal(err)
		}
		var reported error
		log.onBadPage = func(err error) { reported = err }
		if err := use(log); err == nil || err != reported {
			t.Errorf("%s: got %v, and %v was reported", name, err, reported)
		}
	}
}
