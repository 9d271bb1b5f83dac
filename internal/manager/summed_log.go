package manager

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// summedLog gives each Raft entry a checksum, which the library and its store do not. With a flipped bit that still
// parses, one manager would have other views than the rest, and lead by them. The sum travels with the entry,
// also through managers of a release that has none. Only the entries that those make go unchecked.
type summedLog struct{ *raftboltdb.BoltStore }

// openSummedLog reads every entry, so that damage stops the manager before it has a say.
func openSummedLog(path string) (summedLog, error) {
	store, err := raftboltdb.NewBoltStore(path)
	if err != nil {
		return summedLog{}, err
	}
	log := summedLog{store}
	first, err := log.FirstIndex()
	last, lastErr := log.LastIndex()
	err = errors.Join(err, lastErr)
	for index := last; err == nil && index >= max(first, 1); index-- {
		err = log.GetLog(index, new(raft.Log))
	}
	if errors.Is(err, raft.ErrLogNotFound) { // A snapshot from the leader leaves a gap, and stands for all before it.
		err = nil
	}
	if err != nil {
		store.Close()
	}
	return log, err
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
	if err := l.BoltStore.GetLog(index, entry); err != nil {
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
	return l.BoltStore.StoreLogs(summed)
}
