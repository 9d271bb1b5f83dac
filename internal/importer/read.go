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

// contents is all that the source has of one key. Nothing is written until it is complete.
type contents struct {
	key      string
	kind     *collectionKind // nil for a string
	deadline int64
	value    string            // of a string
	members  map[string]member // of a collection, by name
	bytes    int               // the sum of their sizes
}

type member struct {
	value    string // empty in a set, and the score in a sorted set
	deadline int64
}

// memberOverhead keeps a TXN to about a thousand members.
const memberOverhead = 256

// size is what a member adds to a TXN. The store repeats the key for each.
func (c *contents) size(name, value string) int {
	return len(c.key) + len(name) + len(value) + memberOverhead
}

// read calls more before each page of a collection but the first, with the bytes so far.
func (s *shard) read(ctx context.Context, key string, more func(bytes int) error) (c *contents, err error) {
	if len(key) > command.MaxKey {
		return nil, unfit("has a name of over 1 KiB")
	}
	name, err := s.do(ctx, "TYPE", key).ToString()
	if err != nil {
		return nil, err
	}
	c = &contents{key: key, kind: collectionKinds[name]}
	switch {
	case name == "none":
		return nil, errVanished
	case name == "string":
		err = s.readString(ctx, c)
	case c.kind != nil:
		err = s.readMembers(ctx, c, more)
	default:
		return nil, unfit("is of type " + name)
	}
	if reply, ok := rueidis.IsRedisErr(err); ok && strings.HasPrefix(reply.Error(), "WRONGTYPE") {
		return nil, unfit("changed its type while it was read")
	}
	return c, err
}

func (s *shard) readString(ctx context.Context, c *contents) (err error) {
	// A byte more than fits shows that it is too long, without reading up to 512 MB.
	replies := s.pipeline(ctx, append([][]string{{"GETRANGE", c.key, "0", strconv.Itoa(command.MaxValue)}}, s.askDeadline(c.key)...)...)
	if c.value, err = replies[0].ToString(); err != nil {
		return err
	} else if len(c.value) > command.MaxValue {
		return unfit("has a value of over 1 MiB")
	}
	c.deadline, err = s.deadline(replies[1:])
	return err
}

func (s *shard) readMembers(ctx context.Context, c *contents, more func(bytes int) error) error {
	c.members = map[string]member{}
	for cursor := uint64(0); ; {
		page, replies, err := s.scan(ctx, []string{c.kind.scan, c.key, fmt.Sprint(cursor), "COUNT", "256"}, s.askDeadline(c.key)...)
		if err != nil {
			return err
		}
		if c.deadline, err = s.deadline(replies); err != nil {
			return err
		}
		if err := c.kind.take(s, ctx, c, page.Elements); err != nil {
			return err
		}
		if cursor = page.Cursor; cursor == 0 {
			break
		}
		if err := more(c.bytes); err != nil {
			return err
		}
	}
	if len(c.members) == 0 {
		return errVanished
	}
	return nil
}

func (c *contents) add(name string, m member) {
	c.members[name] = m
	c.bytes += c.size(name, m.value)
}

func (s *shard) addFields(ctx context.Context, c *contents, pairs []string) error {
	deadlines, err := s.fieldDeadlines(ctx, c.key, pairs)
	if err != nil {
		return err
	}
	for i, deadline := range deadlines {
		switch field, value := pairs[2*i], pairs[2*i+1]; {
		case deadline == noSuchKey: // It has just expired.
		case len(field) > command.MaxKey:
			return unfit("has a field whose name is over 1 KiB")
		case len(value) > command.MaxValue:
			return unfit(fmt.Sprintf("has a value of over 1 MiB in the field %.100q", field))
		default:
			c.add(field, member{value, deadline})
		}
	}
	return nil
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
	return s.do(ctx, request...).AsIntSlice()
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
