// Package origin tells a folder from a copy of it (rules I9 and C5).
//
// Nothing in a folder's files can show that it is a copy, or an old one. But the file system gives each file a number and
// a time of birth that no copying program can set. A copy of the whole device keeps even those.
package origin

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

const (
	anchorFile = "anchor" // It is empty, and is never written or replaced.
	recordFile = "origin.json"
)

// Of returns the stamp of a folder, which the caller has locked. It differs in a copy that was made file by file,
// and outlasts a reboot, a renaming and a move of the disk.
func Of(dir string) (string, error) {
	anchor, err := os.OpenFile(filepath.Join(dir, anchorFile), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	defer anchor.Close()
	return stampOf(anchor)
}

// Recall returns what Keep last stored in the folder, or in the one that it was copied from. It returns nil if there is none.
func Recall[T any](dir string) (*T, error) {
	file, err := os.ReadFile(filepath.Join(dir, recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	record := new(T)
	if err := errors.Join(durable.CheckSeal(file), json.Unmarshal(file, record)); err != nil {
		return nil, err
	}
	return record, nil
}

// Keep stores a record for the next process that starts on the folder.
func Keep(dir string, record any) error {
	encoded, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(dir, recordFile), durable.Seal(encoded))
}
