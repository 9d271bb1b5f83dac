package importer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// A stream is copied as a collection whose members are its lines, named by their IDs.

const linesPerPage = 256

type streamID struct{ ms, seq uint64 }

func parseStreamID(text string) (id streamID, err error) {
	ms, seq, _ := strings.Cut(text, "-")
	if id.ms, err = strconv.ParseUint(ms, 10, 64); err == nil {
		id.seq, err = strconv.ParseUint(seq, 10, 64)
	}
	if err != nil || id == (streamID{}) {
		return id, fmt.Errorf("has %.100q in place of an entry's ID", text)
	}
	return id, nil
}

// String pads the numbers, so that IDs sort as text.
func (id streamID) String() string { return fmt.Sprintf("%020d-%020d", id.ms, id.seq) }

func (id streamID) next() (_ streamID, exists bool) {
	if id.seq < math.MaxUint64 {
		return streamID{id.ms, id.seq + 1}, true
	}
	return streamID{id.ms + 1, 0}, id.ms < math.MaxUint64
}

func (c *contents) addLine(id streamID, words []string) error {
	line := pack(nil, words...)
	if len(line)+binary.Size(id) > command.MaxValue {
		return unfit("has an entry of over 1 MiB")
	}
	c.add(id.String(), member{line: string(line), deadline: noDeadline})
	return nil
}

func putLine(txn *client.Txn, key, id string, m member, _ bool) {
	txn.Do("XADD", key, append([]string{id}, unpack(m.line)...)...)
}

func askLines(key string, from streamID) []string {
	return []string{"XRANGE", key, from.String(), "+", "COUNT", strconv.Itoa(linesPerPage)}
}

// addLines adds a page, and returns the request for the next, or nil after the last.
func (s *shard) addLines(ctx context.Context, c *contents, reply rueidis.RedisResult) (next []string, _ error) {
	entries, err := reply.AsXRangeSlices()
	if err != nil {
		return nil, err
	}
	var id streamID
	for _, entry := range entries {
		var words []string
		for _, pair := range entry.FieldValues {
			words = append(words, pair.Field, pair.Value)
		}
		if id, err = parseStreamID(entry.ID); err != nil {
			return nil, err
		} else if err := c.addLine(id, words); err != nil {
			return nil, err
		}
	}
	if from, exists := id.next(); exists && len(entries) == linesPerPage {
		return askLines(c.key, from), nil
	}
	return nil, s.addStreamInfo(ctx, c)
}

func (s *shard) addStreamInfo(ctx context.Context, c *contents) error {
	if s.isPicket { // It has neither XINFO nor groups.
		return nil
	}
	info, err := s.do(ctx, "XINFO", "STREAM", c.key).AsMap()
	if reply, ok := errors.AsType[*rueidis.RedisError](err); ok && strings.Contains(reply.Error(), "no such key") {
		return cmp.Or(s.checkAbsence(ctx), errVanished)
	} else if err != nil {
		return err
	}
	groups, last := info["groups"], info["last-generated-id"]
	count, _ := groups.AsInt64()
	text, _ := last.ToString()
	c.hasGroups = count > 0
	c.lastID, _ = parseStreamID(text) // It is 0-0 in a stream that never had a line.
	return nil
}

// putEmptyStream makes one in the only way that there is: by adding a line, and trimming it.
func putEmptyStream(txn *client.Txn, key string, last streamID) {
	if last == (streamID{}) {
		last.seq = 1
	}
	txn.Do("XADD", key, "MAXLEN", "0", last.String(), "", "")
}

func heldLines(target *client.Client, ctx context.Context, key string) (map[string]string, error) {
	held := map[string]string{}
	for before := ""; ; {
		lines, err := target.XRevRange(ctx, key, before, linesPerPage)
		if err != nil || len(lines) == 0 {
			return held, err
		}
		for _, line := range lines {
			id, err := parseStreamID(line.ID)
			if err != nil {
				return nil, err
			}
			held[id.String()], before = "", line.ID
		}
	}
}
