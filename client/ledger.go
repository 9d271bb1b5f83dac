package client

import (
	"cmp"
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/redis/rueidis"
)

// XAdd appends a line to a stream, such as a player's ledger, with the server's time.
// After the key come pairs of a field and its value. Its reply is the line's ID.
func (t *Txn) XAdd(key string, pairs ...string) *Txn {
	return t.Do("XADD", key, append([]string{"*"}, pairs...)...)
}

// XAdd appends a line to a stream on either side, but only if the Transfer takes effect.
func (t *Transfer) XAdd(key string, pairs ...string) *Transfer {
	t.steps.XAdd(key, pairs...)
	return t
}

// LineCount is the number of lines in a stream.
func LineCount(key string) Operand { return Operand{command: "XLEN", key: key} }

// Line is one entry of a stream.
type Line struct {
	ID string
	// Fields has the last value of a field that the line repeats. Pairs has every field and value, as XAdd took them.
	Fields map[string]string
	Pairs  []string
}

// Time returns when the line was added, unless its ID was chosen by hand.
func (l Line) Time() time.Time {
	digits, _, _ := strings.Cut(l.ID, "-")
	milliseconds, _ := strconv.ParseInt(digits, 10, 64)
	return time.UnixMilli(milliseconds)
}

// XRevRange returns at most count lines of a stream, newest first. It starts
// before the line with the given ID, or at the stream's end if that is "".
func (c *Client) XRevRange(ctx context.Context, key, before string, count int) ([]Line, error) {
	end := "+"
	if before != "" {
		end = "(" + before
	}
	entries, err := readAs(ctx, c, (*rueidis.RedisMessage).AsXRangeSlices, "XREVRANGE", key, end, "-", "COUNT", strconv.Itoa(count))
	return linesOf(entries), err
}

// XRange returns at most count lines of a stream, oldest first. It starts
// after the line with the given ID, or at the stream's start if that is "".
func (c *Client) XRange(ctx context.Context, key, after string, count int) ([]Line, error) {
	entries, err := readAs(ctx, c, (*rueidis.RedisMessage).AsXRangeSlices, "XRANGE", key, "("+cmp.Or(after, "0"), "+", "COUNT", strconv.Itoa(count))
	return linesOf(entries), err
}

func linesOf(entries []rueidis.XRangeSlice) []Line {
	lines := make([]Line, len(entries))
	for i, e := range entries {
		line := Line{ID: e.ID, Fields: make(map[string]string, len(e.FieldValues))}
		for _, pair := range e.FieldValues {
			line.Fields[pair.Field] = pair.Value
			line.Pairs = append(line.Pairs, pair.Field, pair.Value)
		}
		lines[i] = line
	}
	return lines
}
