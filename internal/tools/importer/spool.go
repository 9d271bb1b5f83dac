package importer

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallow-arcade/picket/internal/tools/scratch"
)

// spool sorts commands on disk by the name that their key gets in Picket. That brings each key's together, and shows any collision.
type spool struct {
	table *scratch.Table
	rules Rules
	used  []atomic.Bool // by rule
}

// spooled is a command without its key.
type spooled struct {
	number uint64
	words  []string
}

func newSpool(dir string, rules Rules) (*spool, error) {
	table, err := scratch.Temporary(dir)
	return &spool{table, rules, make([]atomic.Bool, len(rules))}, err
}

func (s *spool) close() { s.table.Close() }

// add is safe for concurrent use. Each call has a number of its own.
func (s *spool) add(number uint64, key string, words []string) error {
	name, rule := s.rules.match(key)
	if rule >= 0 {
		s.used[rule].Store(true)
	}
	return s.table.Set(binary.BigEndian.AppendUint64(pack(nil, name), number), pack(pack(nil, key), words...), pebble.NoSync)
}

func (s *spool) warnOfUnusedRules(notice func(string)) {
	for i, r := range s.rules {
		if !s.used[i].Load() {
			notice(fmt.Sprintf("--rewrite %#q applies to no key. Its pattern must match all of a name.", r.text))
		}
	}
}

// eachKey passes use each key, with its new name and its commands in order. It fails where two keys have one name.
func (s *spool) eachKey(use func(key, name string, commands []spooled) error) (err error) {
	var key, name string
	var commands []spooled
	unread := s.table.Walk(nil, nil, func(place, value []byte) bool {
		numberAt := len(place) - 8
		nextName, words := string(place[4:numberAt]), unpack(string(value))
		if commands != nil && nextName != name {
			err = use(key, name, commands)
			commands = nil
		} else if commands != nil && words[0] != key {
			err = collision(key, words[0], name)
		}
		key, name = words[0], nextName
		commands = append(commands, spooled{binary.BigEndian.Uint64(place[numberAt:]), words[1:]})
		return err == nil
	})
	if err != nil || unread != nil || commands == nil {
		return cmp.Or(err, unread)
	}
	return use(key, name, commands)
}

// pack appends words, each after its length.
func pack(out []byte, words ...string) []byte {
	for _, word := range words {
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(word))), word...)
	}
	return out
}

func unpack(packed string) (words []string) {
	for packed != "" {
		end := 4 + binary.BigEndian.Uint32([]byte(packed[:4]))
		words, packed = append(words, packed[4:end]), packed[end:]
	}
	return words
}
