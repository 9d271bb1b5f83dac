package main

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type replacedFlags struct {
	SaveTo string `type:"path" default:"." placeholder:"DIR" help:"With --tag, the folder in which to save the keys that are replaced."`
	NoSave bool   `help:"With --tag, replace the keys with no copy, as when they cannot be read."`
}

// saver returns [backup.Options.SaveReplaced]. The file's name does not tell whose keys it has.
func (f replacedFlags) saver() func(lines []byte) error {
	if f.NoSave {
		return nil
	}
	path := filepath.Join(f.SaveTo, fmt.Sprintf("replaced-%s-%.8s.jsonl", time.Now().UTC().Format("20060102T150405Z"), uuid.NewString()))
	isThere := false
	return func(lines []byte) error {
		if len(lines) == 0 && !isThere {
			return nil
		} else if err := durable.ReplaceFile(path, lines); err != nil {
			return fmt.Errorf("%w; give another folder as --save-to", err)
		}
		if !isThere {
			fmt.Printf("The keys that are replaced are saved in %s, unencrypted. `picket import --from` reads that file.\n", path)
		}
		isThere = true
		return nil
	}
}

// printUndoneByTag lists all that the restore of a tag undoes.
func printUndoneByTag(m *backup.Mended) {
	const maxKeys = 10
	fmt.Printf("%d TXNs since the cut are undone. Their IDs stay spent, so a repeat gets the first reply and applies nothing\n", len(m.Writes.Txns))
	for _, txn := range m.Writes.Txns {
		ids := strings.Trim(fmt.Sprintf("%q", txn.IDs), "[]")
		fmt.Printf("  %s: it changed %q", ids, txn.Keys[:min(len(txn.Keys), maxKeys)])
		if len(txn.Keys) > maxKeys {
			fmt.Printf(" and %d more", len(txn.Keys)-maxKeys)
		}
		if txn.IsShared {
			fmt.Print("; what it did to other tags' keys STANDS")
		}
		if txn.SameRestored {
			fmt.Print("; an earlier restore may have undone and listed it, so do not put it right twice")
		}
		fmt.Println()
	}
	if len(m.Writes.Plain) > 0 {
		fmt.Println("Changes with no request ID are undone too, such as plain commands and expiries:")
	}
	for _, key := range slices.Sorted(maps.Keys(m.Writes.Plain)) {
		fmt.Printf("  %d of %q\n", m.Writes.Plain[key], key)
	}
	printCrossings(m)
}
