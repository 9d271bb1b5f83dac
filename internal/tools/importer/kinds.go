package importer

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// collectionKind is how to copy one type of key that has members.
type collectionKind struct {
	scan, remove string // commands
	count        func(key string) client.Operand
	// take adds a page to the contents, and returns the request for the next, or nil after the last.
	take pageTaker
	// put adds the step that writes a member. Unless it is to replace one that is there, it leaves that alone.
	put func(txn *client.Txn, key, name string, m member, replace bool)
	// held returns the members that the target's key has, with values that are written as take writes them.
	held func(target *client.Client, ctx context.Context, key string) (map[string]string, error)
}

// collectionKinds goes by the names that TYPE gives.
var collectionKinds = map[string]*collectionKind{
	"hash":   {scan: "HSCAN", remove: "HDEL", count: client.FieldCount, take: scanned((*shard).addFields), put: putField, held: (*client.Client).HGetAll},
	"set":    {scan: "SSCAN", remove: "SREM", count: client.MemberCount, take: scanned(plainly((*contents).addMembers)), put: putMember, held: heldMembers},
	"zset":   {scan: "ZSCAN", remove: "ZREM", count: client.ScoreCount, take: scanned(plainly((*contents).addScores)), put: putScore, held: heldScores},
	"stream": {scan: "XRANGE", remove: "XTRIM", count: client.LineCount, take: (*shard).addLines, put: putLine, held: heldLines},
}

type (
	pageTaker func(s *shard, ctx context.Context, c *contents, reply rueidis.RedisResult) (next []string, _ error)
	// An adder takes the elements of a page of HSCAN or its kin.
	adder func(s *shard, ctx context.Context, c *contents, elements []string) error
)

func (k *collectionKind) askPage(key string, cursor uint64) []string {
	return []string{k.scan, key, strconv.FormatUint(cursor, 10), "COUNT", "256"}
}

func scanned(add adder) pageTaker {
	return func(s *shard, ctx context.Context, c *contents, reply rueidis.RedisResult) (next []string, _ error) {
		page, err := reply.AsScanEntry()
		if err != nil {
			return nil, err
		} else if page.Cursor != 0 {
			next = c.kind.askPage(c.key, page.Cursor)
		}
		return next, add(s, ctx, c, page.Elements)
	}
}

// plainly is for a type that has nothing more to ask the source.
func plainly(add func(*contents, []string) error) adder {
	return func(_ *shard, _ context.Context, c *contents, elements []string) error { return add(c, elements) }
}

const errLongMember = unfit("has a member of over 1 KiB")

func putField(txn *client.Txn, key, name string, m member, replace bool) {
	if replace {
		txn.HSet(key, name, m.value)
	} else {
		txn.Do("HSETNX", key, name, m.value)
	}
}

func (c *contents) addMembers(names []string) error {
	for _, name := range names {
		if len(name) > command.MaxKey {
			return errLongMember
		}
		c.add(name, member{deadline: noDeadline})
	}
	return nil
}

func putMember(txn *client.Txn, key, name string, _ member, _ bool) { txn.SAdd(key, name) }

func heldMembers(target *client.Client, ctx context.Context, key string) (map[string]string, error) {
	names, err := target.SMembers(ctx, key)
	held := make(map[string]string, len(names))
	for _, name := range names {
		held[name] = ""
	}
	return held, err
}

func (c *contents) addScores(pairs []string) error {
	for pair := range slices.Chunk(pairs, 2) {
		score, err := strconv.ParseFloat(pair[1], 64)
		if err != nil || math.IsNaN(score) {
			return fmt.Errorf("has %.40q in place of the score of %.100q", pair[1], pair[0])
		} else if len(pair[0]) > command.MaxKey {
			return errLongMember
		}
		c.add(pair[0], member{value: scoreText(score), deadline: noDeadline})
	}
	return nil
}

// scoreText gives equal scores one text. Each release of Redis writes them in its own way, and Picket keeps no -0.
func scoreText(score float64) string {
	if score == 0 {
		return "0"
	}
	return strconv.FormatFloat(score, 'g', -1, 64)
}

func putScore(txn *client.Txn, key, name string, m member, replace bool) {
	if replace {
		txn.Do("ZADD", key, m.value, name)
	} else {
		txn.Do("ZADD", key, "NX", m.value, name)
	}
}

func heldScores(target *client.Client, ctx context.Context, key string) (map[string]string, error) {
	members, err := target.ZRevRange(ctx, key, 0, -1)
	held := make(map[string]string, len(members))
	for _, m := range members {
		held[m.Member] = scoreText(m.Score)
	}
	return held, err
}
