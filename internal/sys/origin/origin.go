// Package origin tells a folder from a copy of it (rules M11, I9 and C5).
//
// Nothing in a folder's files can show that it is a copy, or an old one. But the file system gives each file a number and
// times that no copying program can set. A copy of the whole device keeps even those, and shows only in being mounted anew.
package origin

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallow-arcade/picket/internal/sys/durable"
)

const (
	anchorFile = "anchor" // It is empty, and is never written or replaced.
	recordFile = "origin.json"
)

// Stamp is what the system says of a folder.
type Stamp struct {
	// File differs in a copy that was made file by file. It outlasts a reboot, a renaming and a move of the disk.
	File string `json:"file"`
	// Mount differs after a reboot, after the disk has been mounted again, and after a copy has been written over the folder.
	Mount string `json:"mount"`
}

// SameFiles reports whether nothing shows that a copy has taken the folder's place since an earlier stamp.
// One that was written over it shows only within one mount, since mounting a volume may change its files' owners or labels.
func (s Stamp) SameFiles(earlier Stamp) bool {
	return s == earlier || s.File == earlier.File && s.mountAlone() != earlier.mountAlone()
}

// mountAlone leaves out the last word, which is when the anchor changed.
func (s Stamp) mountAlone() string { return s.Mount[:strings.LastIndex(s.Mount, " ")+1] }

// Of returns the stamp of a folder, which the caller has locked.
func Of(dir string) (Stamp, error) { return of(dir, os.O_CREATE) }

// Again is Of for a folder that has been stamped before. It creates nothing.
func Again(dir string) (Stamp, error) { return of(dir, 0) }

func of(dir string, flags int) (Stamp, error) {
	anchor, err := os.OpenFile(filepath.Join(dir, anchorFile), os.O_RDONLY|flags, 0o600)
	if err != nil {
		return Stamp{}, err
	}
	defer anchor.Close()
	return stampOf(anchor)
}

// OfFile returns what Stamp.File would be for a file that its program writes only in place.
func OfFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	stamp, err := stampOf(file)
	return stamp.File, err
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

// Forget deletes the record, which works on a full disk too.
func Forget(dir string) error {
	if err := os.Remove(filepath.Join(dir, recordFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDir(dir)
}
