package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/tallow-arcade/picket/client"
	"github.com/tallow-arcade/picket/internal/command"
)

// collectionKind is how to copy one type of key that has members.
type collectionKind struct {
	scan, remove string // commands
	count        func(key string) client.Operand
	// take adds a page of the scan to the contents.
	take func(s *shard, ctx context.Context, c *contents, page []string) error
	// put adds the step that writes a member. Unless it is to replace one that is there, it leaves that alone.
	put func(txn *client.Txn, key, name, value string, replace bool)
	// held returns the members that the target's key has, with values that are written as take writes them.
	held func(target *client.Client, ctx context.Context, key string) (map[string]string, error)
}

// collectionKinds goes by the names that TYPE gives.
var collectionKinds = map[string]*collectionKind{
	"hash": {scan: "HSCAN", remove: "HDEL", count: client.FieldCount, take: (*shard).addFields, put: putField, held: (*client.Client).HGetAll},
	"set":  {scan: "SSCAN", remove: "SREM", count: client.MemberCount, take: addMembers, put: putMember, held: heldMembers},
	"zset": {scan: "ZSCAN", remove: "ZREM", count: client.ScoreCount, take: addScores, put: putScore, held: heldScores},
}

const errLongMember = unfit("has a member of over 1 KiB")

func putField(txn *client.Txn, key, name, value string, replace bool) {
	if replace {
		txn.HSet(key, name, value)
	} else {
		txn.Do("HSETNX", key, name, value)
	}
}

func addMembers(_ *shard, _ context.Context, c *contents, names []string) error {
	for _, name := range names {
		if len(name) > command.MaxKey {
			return errLongMember
		}
		c.add(name, member{deadline: noDeadline})
	}
	return nil
}

func putMember(txn *client.Txn, key, name, _ string, _ bool) { txn.SAdd(key, name) }

func heldMembers(target *client.Client, ctx context.Context, key string) (map[string]string, error) {
	names, err := target.SMembers(ctx, key)
	held := make(map[string]string, len(names))
	for _, name := range names {
		held[name] = ""
	}
	return held, err
}

// sortedSetSupport asks the target once whether it takes sorted sets. If not, they are left out, and the other keys still go in.
type sortedSetSupport struct {
	once sync.Once
	err  error
}

func (s *sortedSetSupport) check(ctx context.Context, target *client.Client, key string) error {
	s.once.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		_, err := target.Commit(ctx, client.NewTxn().Do("ZREMRANGEBYRANK", key, "1", "0")) // That range is empty.
		if errors.Is(err, client.ErrInvalid) {
			s.err = unfit("is of type zset, which Picket takes only from format 9 on; run `picket upgrade`, and import again")
		} else if !errors.Is(err, client.ErrWrongType) {
			s.err = err
		}
	})
	return s.err
}

func addScores(_ *shard, _ context.Context, c *contents, pairs []string) error {
	for pair := range slices.Chunk(pairs, 2) {
		score, err := strconv.ParseFloat(pair[1], 64)
		if err != nil {
			return fmt.Errorf("the score of %.100q: %w", pair[0], err)
		} else if len(pair[0]) > command.MaxKey {
			return errLongMember
		}
		c.add(pair[0], member{scoreText(score), noDeadline})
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

func putScore(txn *client.Txn, key, name, score string, replace bool) {
	if replace {
		txn.Do("ZADD", key, score, name)
	} else {
		txn.Do("ZADD", key, "NX", score, name)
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
