package importer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

// replaced is one run's file of Picket's keys as they were before it changed them, in the lines of an export.
// The file is made for the first key. It is safe for concurrent use.
type replaced struct {
	dir    string
	notice func(string)

	mu   sync.Mutex
	file *os.File
	// waiting has whole keys, and goes to the file in one write. So a kill between writes leaves a file that can be loaded.
	waiting []byte
	added   int // keys

	syncing sync.Mutex
	synced  int
	size    int64 // of the file
	failure error // of a sync, which a later one need not report again
}

// save returns once the key is on disk. Calls that wait together share one sync.
func (r *replaced) save(c *contents) error {
	number, err := r.add(c)
	if err == nil {
		err = r.syncThrough(number)
	}
	if err != nil {
		return refuse("saving %.100q before it is changed: %w", c.key, err)
	}
	return nil
}

func (r *replaced) add(c *contents) (number int, err error) {
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	c.export(func(words ...string) {
		line := make([]jsonline.Word, len(words))
		for i, word := range words {
			line[i] = jsonline.Word(word)
		}
		err = cmp.Or(err, lines.Encode(line))
	})
	if err != nil {
		return 0, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		file, err := os.CreateTemp(r.dir, "replaced-"+time.Now().UTC().Format("20060102T150405Z")+"-*.jsonl")
		if err = cmp.Or(err, durable.SyncDir(r.dir)); err != nil {
			return 0, err
		}
		r.file = file
		r.notice(fmt.Sprintf("Picket's keys are saved in %s before they are replaced. `picket import --from` reads that file.", file.Name()))
	}
	r.waiting = append(r.waiting, text.Bytes()...)
	r.added++
	return r.added, nil
}

func (r *replaced) syncThrough(number int) error {
	r.syncing.Lock()
	defer r.syncing.Unlock()
	if r.failure == nil && r.synced < number {
		r.mu.Lock()
		keys := r.waiting
		r.synced, r.waiting = r.added, nil
		r.mu.Unlock()
		r.failure = r.write(keys)
	}
	return r.failure
}

// write leaves none of the keys in the file if it cannot write them all, as on a full disk.
func (r *replaced) write(keys []byte) error {
	if _, err := r.file.Write(keys); err != nil {
		return errors.Join(err, r.file.Truncate(r.size))
	}
	r.size += int64(len(keys))
	return r.file.Sync()
}

func (r *replaced) close() {
	if r.file != nil {
		r.file.Close()
	}
}

// export gives the commands that make the key anew.
func (c *contents) export(line func(words ...string)) {
	if c.kind == nil {
		line("SET", c.key, c.value)
	} else if c.isStream() && len(c.members) == 0 {
		line("XADD", c.key, "MAXLEN", "0", cmp.Or(c.lastID, streamID{seq: 1}).String(), "", "")
	}
	for _, name := range c.names() {
		m := c.members[name]
		switch c.kind {
		case collectionKinds["hash"]:
			line("HSET", c.key, name, m.value)
		case collectionKinds["set"]:
			line("SADD", c.key, name)
		case collectionKinds["zset"]:
			line("ZADD", c.key, m.value, name)
		case collectionKinds["stream"]:
			line(append([]string{"XADD", c.key, name}, unpack(m.line)...)...)
		}
		if m.deadline != noDeadline {
			line("HPEXPIREAT", c.key, strconv.FormatInt(m.deadline, 10), "FIELDS", "1", name)
		}
	}
	if c.deadline != noDeadline {
		line("PEXPIREAT", c.key, strconv.FormatInt(c.deadline, 10))
	}
}
