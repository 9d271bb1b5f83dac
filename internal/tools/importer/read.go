package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/command"
)

// unfit is why a key cannot be imported.
type unfit string

func (u unfit) Error() string { return string(u) }

var errVanished = errors.New("the key has gone")

const (
	errLongName  = unfit("has a name of over 1 KiB")
	errLongValue = unfit("has a value of over 1 MiB")
	errRetyped   = unfit("changed its type while it was read")
)

// beginning is the start of a key's read, and for most keys all of it.
type beginning struct {
	key     string
	kind    *collectionKind       // nil for a string
	replies []rueidis.RedisResult // to askContents
	err     error
}

// beginReads takes two round trips for all the keys.
func (s *shard) beginReads(ctx context.Context, keys []string) []beginning {
	all, ends := make([]beginning, len(keys)), make([]int, len(keys))
	var types, requests [][]string
	for _, key := range keys {
		types = append(types, []string{"TYPE", key})
	}
	for i, reply := range s.pipeline(ctx, types...) {
		name, err := reply.ToString()
		b := beginning{key: keys[i], kind: collectionKinds[name]}
		switch {
		case err != nil:
			b.err = err
		case name == "none":
			b.err = errVanished
		case len(b.key) > command.MaxKey:
			b.err = errLongName
		case name != "string" && b.kind == nil:
			b.err = unfit("is of type " + name)
		default:
			requests = append(requests, s.askContents(b.key, b.kind)...)
		}
		all[i], ends[i] = b, len(requests)
	}
	replies, err := s.scan(ctx, requests...)
	for i, start := 0, 0; i < len(all); i, start = i+1, ends[i] {
		if err != nil { // A key that seemed to have gone may have been asked of another process.
			all[i].err = err
		} else { // It is a copy, so that a small key which is slow to commit keeps no large one in memory.
			all[i].replies = slices.Clone(replies[start:ends[i]])
		}
	}
	return all
}

// askContents returns the requests for a string, or for the first page of a collection, and then for its deadline.
func (s *shard) askContents(key string, kind *collectionKind) [][]string {
	// A byte more than fits shows that a string is too long, without reading up to 512 MB.
	request := []string{"GETRANGE", key, "0", strconv.Itoa(command.MaxValue)}
	if kind == collectionKinds["stream"] {
		request = askLines(key, streamID{})
	} else if kind != nil {
		request = kind.askPage(key, 0)
	}
	return append([][]string{request}, s.askDeadline(key)...)
}

// read calls more before each page of a collection but the first, with the bytes so far.
func (s *shard) read(ctx context.Context, first beginning, more func(bytes int) error) (c *contents, err error) {
	c = &contents{key: first.key, kind: first.kind, roughDeadline: !s.tellsDeadlines}
	switch {
	case first.err != nil:
		return nil, first.err
	case c.kind == nil:
		err = s.takeString(c, first.replies)
	default:
		err = s.readMembers(ctx, c, first.replies, more)
	}
	if reply, ok := rueidis.IsRedisErr(err); ok && strings.HasPrefix(reply.Error(), "WRONGTYPE") {
		return nil, errRetyped
	}
	return c, err
}

func (s *shard) takeString(c *contents, replies []rueidis.RedisResult) (err error) {
	if c.value, err = replies[0].ToString(); err != nil {
		return err
	} else if len(c.value) > command.MaxValue {
		return errLongValue
	}
	c.deadline, err = s.deadline(replies[1:])
	return err
}

func (s *shard) readMembers(ctx context.Context, c *contents, replies []rueidis.RedisResult, more func(bytes int) error) error {
	c.members = map[string]member{}
	for {
		next, err := c.kind.take(s, ctx, c, replies[0])
		if err != nil {
			return err
		}
		if c.deadline, err = s.deadline(replies[1:]); err != nil {
			return err
		}
		if next == nil {
			break
		}
		if err := more(c.bytes); err != nil {
			return err
		}
		if replies, err = s.scan(ctx, append([][]string{next}, s.askDeadline(c.key)...)...); err != nil {
			return err
		}
	}
	if len(c.members) == 0 && !c.isStream() {
		return errVanished
	}
	return nil
}

func (s *shard) addFields(ctx context.Context, c *contents, pairs []string) error {
	deadlines, err := s.fieldDeadlines(ctx, c.key, pairs)
	if err != nil {
		return err
	}
	for i, deadline := range deadlines {
		if deadline == noSuchKey { // It has just expired.
			continue
		}
		if err := c.addField(pairs[2*i], pairs[2*i+1], deadline); err != nil {
			return err
		}
	}
	return nil
}

func (c *contents) addField(field, value string, deadline int64) error {
	if len(field) > command.MaxKey {
		return unfit("has a field whose name is over 1 KiB")
	} else if len(value) > command.MaxValue {
		return unfit(fmt.Sprintf("has a value of over 1 MiB in the field %.100q", field))
	}
	m := member{value: value, deadline: deadline}
	c.add(field, m)
	return m.checkDeadline()
}

func (s *shard) fieldDeadlines(ctx context.Context, key string, pairs []string) ([]int64, error) {
	count := len(pairs) / 2
	if !s.hasFieldDeadlines || count == 0 {
		return slices.Repeat([]int64{noDeadline}, count), nil
	}
	request := []string{"HPEXPIRETIME", key, "FIELDS", strconv.Itoa(count)}
	for pair := range slices.Chunk(pairs, 2) {
		request = append(request, pair[0])
	}
	deadlines, err := s.do(ctx, request...).AsIntSlice()
	if slices.Contains(deadlines, noSuchKey) {
		err = s.checkAbsence(ctx)
	}
	return deadlines, err
}

// checkAbsence follows a reply that something has gone. It fails if that may be another server's, or an eviction's work.
func (s *shard) checkAbsence(ctx context.Context) error {
	_, err := s.scan(ctx)
	return err
}

// Deadlines are in milliseconds since 1970, or else one of these, as in Redis.
const (
	noDeadline = -1
	noSuchKey  = -2
)

// askDeadline returns the requests that must follow a read of the key.
func (s *shard) askDeadline(key string) [][]string {
	if s.tellsDeadlines {
		return [][]string{{"PEXPIRETIME", key}}
	}
	return [][]string{{"PTTL", key}, {"TIME"}} // The time comes second, so that the sum errs late.
}

// deadline takes the replies to askDeadline.
func (s *shard) deadline(replies []rueidis.RedisResult) (int64, error) {
	n, err := replies[0].AsInt64()
	switch {
	case err != nil:
		return 0, err
	case n == noSuchKey:
		return 0, errVanished
	case n == noDeadline || s.tellsDeadlines:
		return n, nil
	}
	now, err := replies[1].AsIntSlice()
	if err != nil {
		return 0, err
	}
	return now[0]*1000 + now[1]/1000 + n, nil
}
