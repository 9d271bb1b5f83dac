package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// outcome is what became of one key.
type outcome struct {
	Counts
	key, reason string // if it was left out
}

// unfit is why a key cannot be imported.
type unfit string

func (u unfit) Error() string { return string(u) }

var errVanished = errors.New("the key has gone")

const (
	// A TXN ends once its members, each with the key that the store repeats for it, come to partBytes.
	// With the largest value on top, that is well within a request's limits.
	partBytes      = 256 << 10
	memberOverhead = 256 // which also keeps a TXN to about a thousand members
)

// copier copies one key. A key that fits in one TXN appears all at once. A larger one
// takes several, and the checkpoint knows of it until the last, so that no run leaves it half done.
type copier struct {
	*run
	shard *shard
	key   string
	// interrupted ends only the copy of a large key. Requests go by ctx.
	interrupted, ctx context.Context

	deadline int64
	txn      *client.Txn
	bytes    int
	begun    bool // some of it is in the target
}

func (r *run) copyKey(ctx context.Context, s *shard, key string) (outcome, error) {
	c := &copier{run: r, shard: s, key: key, interrupted: ctx, ctx: context.WithoutCancel(ctx)}
	err := c.copy()
	var o outcome
	switch reason, isUnfit := errors.AsType[unfit](err); {
	case err == nil:
		return outcome{Counts: Counts{Copied: 1}}, r.checkpoint.setUnfinished(key, false)
	case errors.Is(err, client.ErrRefused):
		o = outcome{Counts{Present: 1}, key, "is in Picket already"}
	case isUnfit:
		o = outcome{Counts{Unfit: 1}, key, string(reason)}
	case errors.Is(err, errVanished):
		o.Vanished = 1
	default:
		return o, err
	}
	return o, r.discard(c.ctx, key)
}

// discard deletes a key if only a part of it has been copied.
func (r *run) discard(ctx context.Context, key string) error {
	if !r.checkpoint.isUnfinished(key) {
		return nil
	}
	if err := r.commit(ctx, client.NewTxn().Del(key)); err != nil {
		return err
	}
	return r.checkpoint.setUnfinished(key, false)
}

func (r *run) commit(ctx context.Context, txn *client.Txn) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := r.Target.Commit(ctx, txn)
	return err
}

func (c *copier) copy() error {
	if len(c.key) > command.MaxKey {
		return unfit("has a name of over 1 KiB")
	}
	kind, err := c.shard.do(c.ctx, "TYPE", c.key).ToString()
	if err != nil {
		return err
	}
	c.txn = c.opening()
	switch kind {
	case "none":
		return errVanished
	case "string":
		err = c.readString()
	case "hash":
		err = c.readMembers("HSCAN", c.addFields)
	case "set":
		err = c.readMembers("SSCAN", c.addMembers)
	default:
		return unfit("is of type " + kind)
	}
	if reply, ok := rueidis.IsRedisErr(err); ok && strings.HasPrefix(reply.Error(), "WRONGTYPE") {
		return unfit("changed its type while it was read")
	} else if err != nil {
		return err
	}
	return c.send()
}

// opening starts the key's first TXN.
func (c *copier) opening() *client.Txn {
	if c.Replace {
		return client.NewTxn().Del(c.key)
	}
	return client.NewTxn().Require(client.Missing(c.key))
}

// read also notes the key's deadline.
func (c *copier) read(request ...string) (reply rueidis.RedisResult, err error) {
	if reply, c.deadline, err = c.shard.read(c.ctx, c.key, request...); err == nil && c.deadline == noSuchKey {
		err = errVanished
	}
	return reply, err
}

func (c *copier) readString() error {
	// A byte more than fits shows that it is too long, without reading up to 512 MB.
	reply, err := c.read("GETRANGE", c.key, "0", strconv.Itoa(command.MaxValue))
	if err != nil {
		return err
	}
	value, err := reply.ToString()
	if len(value) > command.MaxValue {
		return unfit("has a value of over 1 MiB")
	}
	c.txn.Set(c.key, value)
	return err
}

func (c *copier) readMembers(scan string, add func(items []string) error) error {
	for cursor := uint64(0); ; {
		reply, err := c.read(scan, c.key, fmt.Sprint(cursor), "COUNT", "256")
		if err != nil {
			return err
		}
		page, err := reply.AsScanEntry()
		if err == nil {
			err = add(page.Elements)
		}
		if cursor = page.Cursor; err != nil || cursor == 0 {
			return err
		}
	}
}

func (c *copier) addMembers(members []string) error {
	for _, member := range members {
		if len(member) > command.MaxKey {
			return unfit("has a member of over 1 KiB")
		}
		if err := c.makeRoom(len(member)); err != nil {
			return err
		}
		c.txn.SAdd(c.key, member)
	}
	return nil
}

func (c *copier) addFields(pairs []string) error {
	deadlines, err := c.fieldDeadlines(pairs)
	if err != nil {
		return err
	}
	for i, deadline := range deadlines {
		field, value := pairs[2*i], pairs[2*i+1]
		switch {
		case deadline == noSuchKey: // It has just expired.
			continue
		case len(field) > command.MaxKey:
			return unfit("has a field whose name is over 1 KiB")
		case len(value) > command.MaxValue:
			return unfit(fmt.Sprintf("has a value of over 1 MiB in the field %.100q", field))
		}
		if err := c.makeRoom(len(field) + len(value)); err != nil {
			return err
		}
		if c.txn.HSet(c.key, field, value); deadline != noDeadline {
			c.txn.Do("HPEXPIREAT", c.key, fmt.Sprint(deadline), "FIELDS", "1", field)
		}
	}
	return nil
}

func (c *copier) fieldDeadlines(pairs []string) ([]int64, error) {
	count := len(pairs) / 2
	if !c.shard.hasFieldDeadlines || count == 0 {
		return slices.Repeat([]int64{noDeadline}, count), nil
	}
	request := []string{"HPEXPIRETIME", c.key, "FIELDS", strconv.Itoa(count)}
	for pair := range slices.Chunk(pairs, 2) {
		request = append(request, pair[0])
	}
	return c.shard.do(c.ctx, request...).AsIntSlice()
}

// makeRoom counts a member that is about to be added, and first sends the TXN if it is full.
func (c *copier) makeRoom(size int) error {
	if c.bytes >= partBytes {
		if err := c.sendPart(); err != nil {
			return err
		}
	}
	c.bytes += len(c.key) + size + memberOverhead
	return nil
}

func (c *copier) sendPart() error {
	if err := c.interrupted.Err(); err != nil {
		return err
	}
	if !c.begun {
		// A later run deletes an unfinished key, so it must be this import's own before it is noted as one.
		if err := c.commit(c.ctx, c.opening()); err != nil {
			return err
		}
		if err := c.checkpoint.setUnfinished(c.key, true); err != nil {
			return err
		}
	}
	err := c.send()
	if errors.Is(err, client.ErrRefused) { // Someone else has made the key meanwhile.
		return errors.Join(err, c.checkpoint.setUnfinished(c.key, false))
	}
	c.txn, c.bytes, c.begun = client.NewTxn(), 0, true
	return err
}

// send gives every part the key's deadline, in case the key runs out between two of them.
func (c *copier) send() error {
	if c.deadline != noDeadline {
		c.txn.Do("PEXPIREAT", c.key, fmt.Sprint(c.deadline))
	} else if c.begun {
		c.txn.Do("PERSIST", c.key)
	}
	return c.commit(c.ctx, c.txn)
}
