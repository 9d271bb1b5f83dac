package manager

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"
)

// summedLog gives each Raft entry a checksum, which the library and its store do not. With a flipped bit that still
// parses, one manager would have other views than the rest, and lead by them. The sum travels with the entry,
// also through managers of a release that has none. Only the entries that those make go unchecked.
type summedLog struct{ guardedStore }

// openSummedLog checks every entry and page, so that damage stops the manager before it has a say.
func openSummedLog(path string) (_ summedLog, err error) {
	// Bolt maps the file into memory and trusts it, so a bad or missing page is a panic or a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s cannot be read: %v", filepath.Base(path), cause)
		}
	}()
	if err := viewFile(path, checkLengths); err != nil {
		return summedLog{}, err
	}
	if err := checkEntries(path); err != nil {
		return summedLog{}, err
	}
	if err := viewFile(path, checkPages); err != nil { // Last, since Bolt does that on a goroutine of its own, where a panic cannot be caught.
		return summedLog{}, err
	}
	store, err := raftboltdb.NewBoltStore(path)
	return summedLog{guardedStore{BoltStore: store}}, err
}

func checkEntries(path string) error {
	store, err := raftboltdb.NewBoltStore(path)
	if err != nil {
		return err
	}
	defer store.Close()
	log := summedLog{guardedStore{BoltStore: store}}
	first, err := log.FirstIndex()
	last, lastErr := log.LastIndex()
	_, termErr := storedTerm(log)
	err = errors.Join(err, lastErr, termErr)
	for index := last; err == nil && index >= max(first, 1); index-- {
		err = log.GetLog(index, new(raft.Log))
	}
	if errors.Is(err, raft.ErrLogNotFound) { // A snapshot from the leader leaves a gap, and stands for all before it.
		return nil
	}
	return err
}

func viewFile(path string, check func(*bbolt.Tx) error) error {
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(check)
}

// checkLengths finds a page, a key or a value that claims to run on past the file's end. Bolt would take memory for all of that.
func checkLengths(tx *bbolt.Tx) error {
	file, err := os.ReadFile(tx.DB().Path())
	if err != nil {
		return err
	}
	pageSize := tx.DB().Info().PageSize
	const metaPage = 0x04
	inUse := tx.ID() % 2 // Its checksum leaves its header out. The other is written anew when the store is opened.
	if header := file[inUse*pageSize:]; binary.NativeEndian.Uint64(header) != uint64(inUse) || binary.NativeEndian.Uint16(header[8:]) != metaPage {
		return fmt.Errorf("page %d of the Raft log has a bad header", inUse)
	}
	parents := map[uint64]uint64{}
	for id, end := 2, int(tx.Size())/pageSize; id < end; id++ {
		page, err := tx.Page(id)
		if err != nil {
			return err
		}
		if page.Type != "free" {
			id += page.OverflowCount
		}
		if id >= end {
			return fmt.Errorf("page %d of the Raft log is too long", page.ID)
		}
		if page.Type == "branch" && !holdsItsKeys(file[page.ID*pageSize:(id+1)*pageSize], page.Count) {
			return fmt.Errorf("page %d of the Raft log has a key out of bounds", page.ID)
		}
		if page.Type == "branch" && !noteChildren(file[page.ID*pageSize:], page, parents) {
			return fmt.Errorf("page %d of the Raft log has a child that cannot be its own", page.ID)
		}
	}
	return tx.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
		return bucket.ForEach(func(key, value []byte) error {
			if int64(len(key)+len(value)) > tx.Size() {
				return errors.New("an entry of the Raft log is too long")
			}
			return nil
		})
	})
}

// The lengths of a page's header, and of each element on a branch page.
const headerLen, elementLen = 16, 16

// noteChildren fails if a page would have two parents, or lie below itself, where Bolt would descend for ever.
func noteChildren(bytes []byte, page *bbolt.PageInfo, parents map[uint64]uint64) bool {
	for i := range page.Count {
		child := binary.NativeEndian.Uint64(bytes[headerLen+i*elementLen+8:])
		if _, taken := parents[child]; taken {
			return false
		}
		for above, more := uint64(page.ID), true; more; above, more = parents[above] {
			if above == child {
				return false
			}
		}
		parents[child] = uint64(page.ID)
	}
	return true
}

// holdsItsKeys reads a branch page, whose keys Bolt does not show. After its header, each element starts with its key's distance and length.
func holdsItsKeys(page []byte, count int) bool {
	for i := range count {
		rest := page[headerLen+i*elementLen:]
		if len(rest) < elementLen {
			return false
		}
		distance, length := int64(binary.NativeEndian.Uint32(rest)), int64(binary.NativeEndian.Uint32(rest[4:]))
		if length == 0 || distance+length > int64(len(rest)) {
			return false
		}
	}
	return true
}

// checkPages finds the damage that only a write would meet, such as that to the list of free pages.
func checkPages(tx *bbolt.Tx) (first error) {
	for err := range tx.Check() {
		first = cmp.Or(first, err)
	}
	return first
}

func sumOf(entry *raft.Log) []byte {
	return fmt.Appendf(nil, "%08x", crc32.Update(crc32.ChecksumIEEE(fmt.Append(nil, entry.Index, entry.Term, uint8(entry.Type))), crc32.IEEETable, entry.Data))
}

func checkSum(entry *raft.Log) error {
	if len(entry.Extensions) > 0 && !bytes.Equal(entry.Extensions, sumOf(entry)) {
		return fmt.Errorf("entry %d of the Raft log does not match its checksum", entry.Index)
	}
	return nil
}

func (l summedLog) GetLog(index uint64, entry *raft.Log) error {
	*entry = raft.Log{}
	if err := l.guardedStore.GetLog(index, entry); err != nil {
		return err
	}
	return checkSum(entry)
}

func (l summedLog) StoreLog(entry *raft.Log) error { return l.StoreLogs([]*raft.Log{entry}) }

func (l summedLog) StoreLogs(entries []*raft.Log) error {
	summed := make([]*raft.Log, len(entries))
	for i, entry := range entries {
		if err := checkSum(entry); err != nil {
			return err
		}
		summed[i] = new(*entry)
		summed[i].Extensions = sumOf(entry)
	}
	return l.guardedStore.StoreLogs(summed)
}
