package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type replacedFlags struct {
	SaveTo string `type:"path" default:"." placeholder:"DIR" help:"With --tag, the folder in which to save the keys that are replaced."`
	NoSave bool   `help:"With --tag, replace the keys with no copy, as when they cannot be read."`
}

// saver returns [backup.Options.SaveReplaced]. The file's name does not tell whose keys it has.
// It is encrypted if there are recipients, since whoever encrypts backups wants no player's keys in the clear.
func (f replacedFlags) saver(recipients []age.Recipient) func(lines []byte) error {
	if f.NoSave {
		return nil
	}
	path := filepath.Join(f.SaveTo, fmt.Sprintf("replaced-%s-%.8s.jsonl", time.Now().UTC().Format("20060102T150405Z"), uuid.NewString()))
	howToLoad := "unencrypted. `picket import --replace --from FILE` puts them back"
	if len(recipients) > 0 {
		path += ".age"
		howToLoad = "encrypted for --identity. `age -d -i IDENTITY FILE | picket import --replace --from -` puts them back"
	}
	isThere := false
	return func(lines []byte) (err error) {
		if len(lines) == 0 && !isThere {
			return nil
		}
		if len(recipients) > 0 {
			if lines, err = encrypt(lines, recipients); err != nil {
				return err
			}
		}
		if err := durable.ReplaceFile(path, lines); err != nil {
			return fmt.Errorf("%w; give another folder as --save-to", err)
		}
		if !isThere {
			fmt.Printf("The keys that are replaced are saved in %s, %s.\n", path, howToLoad)
		}
		isThere = true
		return nil
	}
}

// recipientsOf leaves out classic keys, which open no backup.
func recipientsOf(identities []age.Identity) (recipients []age.Recipient) {
	for _, identity := range identities {
		if hybrid, ok := identity.(*age.HybridIdentity); ok {
			recipients = append(recipients, hybrid.Recipient())
		}
	}
	return recipients
}

func encrypt(plain []byte, recipients []age.Recipient) ([]byte, error) {
	encrypted, err := age.EncryptReader(bytes.NewReader(plain), recipients...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(encrypted)
}

// restoreTag lists the writes that are undone before any change, and afterwards those that came meanwhile.
func (c *restoreCommand) restoreTag(ctx context.Context, o backup.Options) (*backup.Mended, error) {
	var shown backup.UndoneWrites
	listTransfers := o.Listed
	o.Listed = func(m *backup.Mended) {
		printWrites(m.Writes, "since the cut")
		shown = backup.UndoneWrites{Txns: m.Writes.Txns, Plain: maps.Clone(m.Writes.Plain)}
		listTransfers(m)
	}
	o.SaveReplaced = c.saver(recipientsOf(o.Identities))
	m, err := backup.RestoreTag(ctx, o, c.Location, c.Tag)
	if err != nil {
		return nil, err
	}
	more := backup.UndoneWrites{Txns: m.Writes.Txns[len(shown.Txns):], Plain: map[string]int{}}
	for key, count := range m.Writes.Plain {
		if count > shown.Plain[key] {
			more.Plain[key] = count - shown.Plain[key]
		}
	}
	if len(more.Txns)+len(more.Plain) > 0 {
		printWrites(more, "that this run had yet to list")
	}
	return m, nil
}

func printWrites(w backup.UndoneWrites, which string) {
	fmt.Printf("%d TXNs %s are undone. Their IDs stay spent, so a repeat gets the first reply and applies nothing\n", len(w.Txns), which)
	printEachWrite(w)
}

func printEachWrite(w backup.UndoneWrites) {
	const maxKeys = 10
	for _, txn := range w.Txns {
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
	if len(w.Plain) > 0 {
		fmt.Println("Changes with no request ID are undone too, such as plain commands and expiries:")
	}
	for _, key := range slices.Sorted(maps.Keys(w.Plain)) {
		fmt.Printf("  %d of %q\n", w.Plain[key], key)
	}
}
