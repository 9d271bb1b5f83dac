package test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// farFuture is a deadline in the year 4000.
const farFuture = "64060588800000"

// keepsake is data of every kind that a release of format 5 or later can store, and what that release said of it.
type keepsake struct {
	t         *testing.T
	conn      *redis.Client
	questions []question
	lapsed    []string // keys whose deadlines pass in a moment
	lasting   bool     // it must outlast the cluster's request-retention, so it has no UUIDv7
	allKinds  bool     // the cluster has scripts and sorted sets, as from format 9 on
}

// question is a request that changes nothing, or nothing more, and its answer.
type question struct {
	words  []any
	answer string
}

func redisAt(t *testing.T, node *cluster.Process) *redis.Client {
	conn := redis.NewClient(&redis.Options{Addr: node.Addr})
	t.Cleanup(func() { conn.Close() })
	return conn
}

func wordsOf(line string, more ...any) (words []any) {
	for word := range strings.FieldsSeq(line) {
		words = append(words, word)
	}
	return append(words, more...)
}

// answerOf asks again for as long as the outcome is open. Every request of these tests may be repeated.
func answerOf(t *testing.T, conn *redis.Client, words []any) (answer string) {
	t.Helper()
	eventually(t, func(ctx context.Context) error {
		reply, err := conn.Do(ctx, words...).Result()
		if final := redis.Error(nil); errors.As(err, &final) {
			reply = err.Error()
		} else if err != nil {
			return err
		}
		answer = fmt.Sprint(reply)
		if word, _, _ := strings.Cut(answer, " "); slices.Contains([]string{"TRYAGAIN", "UNAVAILABLE", "INDOUBT", "CLUSTERDOWN"}, word) {
			return fmt.Errorf("%.60v gives %s", words, answer)
		}
		return nil
	})
	return answer
}

// write makes a request whose answer must start so.
func (k *keepsake) write(start, line string, more ...any) question {
	k.t.Helper()
	q := question{words: wordsOf(line, more...)}
	if q.answer = answerOf(k.t, k.conn, q.words); !strings.HasPrefix(q.answer, start) {
		k.t.Fatalf("%s gives %.100s, want %s", line, q.answer, start)
	}
	return q
}

// note is write for a request whose whole answer must never change.
func (k *keepsake) note(start, line string, more ...any) {
	k.t.Helper()
	k.questions = append(k.questions, k.write(start, line, more...))
}

// add stores one of each kind under a name, on both sides of every size at which a key is stored in another way.
func (k *keepsake) add(name string) {
	k.t.Helper()
	for n := range 4 { // These reach both of two chains.
		p := fmt.Sprintf("{%s:%d}", name, n)
		k.addValues(p)
		k.addCollections(p)
		k.addReceipts(p, fmt.Sprintf("{%s:%d}", name, n+10))
		if k.allKinds {
			k.addKindsOfFormat9(p, fmt.Sprintf("{%s:%d}", name, n+20), fmt.Sprint(name, n))
		}
	}
}

func (k *keepsake) addKindsOfFormat9(p, friend, function string) {
	for _, size := range []int{3, 3000} {
		board, scores := fmt.Sprint(p, "board", size), []any{}
		for i := range size {
			scores = append(scores, i*i, fmt.Sprint("m", i))
		}
		k.write("", "ZADD "+board, scores...)
		k.note("[[m0 0] [m1 1] [m2 4]", "ZRANGE "+board+" 0 -1 WITHSCORES")
		k.note("2", "ZRANK "+board+" m2")
	}
	const code = "#!lua name=%s\nredis.register_function('%[1]s', function(keys) return redis.call('INCR', keys[1]) end)"
	k.write(function, "FUNCTION LOAD REPLACE", fmt.Sprintf(code, function))
	k.note("[map[", "FUNCTION LIST WITHCODE LIBRARYNAME "+function)
	k.note("[1]", "TXN "+p+" pull 4 FCALL "+function+" 1 "+p+"pulls")
	k.note("1", "GET "+p+"pulls")
	k.write("", "HSET "+p+"gear sword sharp")
	k.note("DONE", "TRANSFER "+p+" trade 5 HMOVE "+p+"gear "+friend+"gear sword sharp")
	k.note("sharp", "HGET "+friend+"gear sword")
}

func (k *keepsake) addValues(p string) {
	for _, size := range []int{0, 10, 5000, 300_000} {
		key, value := fmt.Sprint(p, "text", size), noise(size+len(k.questions), size)
		k.write("OK", "SET "+key, value)
		k.note(value, "GET "+key)
	}
	longest := p + "\x00\xff" + strings.Repeat("k", 1022-len(p))
	k.write("OK", "SET", longest, "the longest key")
	k.note("the longest key", "GET", longest)
	k.write("OK", "SET "+p+"pass gold PXAT "+farFuture)
	k.note(farFuture, "PEXPIRETIME "+p+"pass")
	k.write("OK", "SET "+p+"bonus 1 PX 3000")
	k.lapsed = append(k.lapsed, p+"bonus")
	k.write("OK", "SET "+p+"deleted 1")
	k.write("", "DEL "+p+"deleted")
	k.note("0", "EXISTS "+p+"deleted")
}

func (k *keepsake) addCollections(p string) {
	for _, size := range []int{3, 3000} {
		hash, set, stream := fmt.Sprint(p, "hash", size), fmt.Sprint(p, "set", size), fmt.Sprint(p, "stream", size)
		fields, members := []any{"save", noise(size, 20_000)}, []any{}
		for i := range size {
			fields, members = append(fields, fmt.Sprint("f", i), i*i), append(members, fmt.Sprint("m", i))
		}
		k.write("", "HSET "+hash, fields...)
		k.write("", "HDEL "+hash+" f0")
		k.write("[1]", "HPEXPIREAT "+hash+" "+farFuture+" FIELDS 1 f1")
		k.note(fmt.Sprint(size), "HLEN "+hash)
		k.note("map[f1:1 ", "HGETALL "+hash)
		k.note("4", "HGET "+hash+" f2")
		k.note("[-2 "+farFuture+" -1]", "HPEXPIRETIME "+hash+" FIELDS 3 f0 f1 f2")

		k.write("", "SADD "+set, members...)
		k.write("1", "PEXPIREAT "+set+" "+farFuture)
		k.note(fmt.Sprint(size), "SCARD "+set)
		k.note("[m", "SMEMBERS "+set)
		k.note("1", "SISMEMBER "+set+" m2")
		k.note(farFuture, "PEXPIRETIME "+set)

		lines := min(size, 40)
		for i := range lines {
			k.write("[", fmt.Sprintf("TXN %s %s-%d 5 XADD %[2]s 7-%[3]d line", p, stream, i+1), noise(i, size))
		}
		k.note(fmt.Sprint(lines), "XLEN "+stream)
		k.note("[[7-1 [line ", "XRANGE "+stream+" - +")
	}
}

// addReceipts makes requests that would each give another answer, or change the wallets, if they ran a second time.
func (k *keepsake) addReceipts(p, friend string) {
	wallet := p + "wallet"
	k.note("REFUSED", "TXN "+p+" too-early 5 REQUIRE GE 1 GET "+wallet+" 2 DEL "+wallet)
	k.note("[500]", "TXN "+p+" grant 3 INCRBY "+wallet+" 500")
	id := uuidAt(time.Now())
	if k.lasting {
		id = "order"
	}
	k.note("[200]", "TXN "+p+" "+id+" 3 DECRBY "+wallet+" 300")
	k.note("[", "TXN "+p+" large-reply 2 INCR "+p+"count 3 SET "+p+"reply", noise(1, 5000), 2, "GETDEL", p+"reply")
	k.note("DONE", "TRANSFER "+p+" gift 4 GIVE "+wallet+" "+friend+"wallet 50")
	k.note("REFUSED", "TRANSFER "+p+" theft 4 GIVE "+friend+"wallet "+wallet+" 51")
	k.note("DONE", "OUTCOME "+p+" gift")
	k.write("IDREUSED", "TXN "+p+" grant 3 INCRBY "+wallet+" 1")
	k.note("150", "GET "+wallet)
	k.note("50", "GET "+friend+"wallet")

	erased := strings.Replace(p, "}", ":erased}", 1)
	k.write("[OK]", "TXN "+erased+" sign-up 3 SET "+erased+"mail ann@example")
	k.write("[", "TAGERASE "+erased)
	k.note("IDERASED applied", "TXN "+erased+" sign-up 3 SET "+erased+"mail ann@example")
	k.note("0", "EXISTS "+erased+"mail")
}

// expectIn asks every question of a cluster twice, since a repeat that wrongly ran would show in a later answer.
func (k *keepsake) expectIn(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	conn := plain(t, c)
	for _, q := range slices.Repeat(k.questions, 2) {
		if got := answerOf(t, conn, q.words); got != q.answer {
			t.Fatalf("%.40q gives %.100q, and gave %.100q", q.words, got, q.answer)
		}
	}
	for _, key := range k.lapsed {
		awaitAnswer(t, conn, "0", "EXISTS "+key)
	}
}

func awaitAnswer(t *testing.T, conn *redis.Client, want, line string) {
	t.Helper()
	eventually(t, func(context.Context) error {
		if got := answerOf(t, conn, wordsOf(line)); got != want {
			return fmt.Errorf("%s gives %s, want %s", line, got, want)
		}
		return nil
	})
}

// feedsOf returns each chain's whole feed, with a line for each entry.
func feedsOf(t *testing.T, c *cluster.Cluster) (feeds [][]string) {
	t.Helper()
	conn := plain(t, c)
	for chain := range c.Config().Settings.Chains {
		var lines []string
		for cursor, behind := any("OLDEST"), int64(1); behind > 0; {
			var page []any
			eventually(t, func(ctx context.Context) (err error) {
				page, err = conn.Do(ctx, "PICKET", "FEED", chain, cursor, "RAW").Slice()
				return err
			})
			for _, entry := range page[1].([]any) {
				parts := entry.([]any) // its cursor, time and effects; how those are shown is each release's own affair
				lines = append(lines, fmt.Sprint(parts[0], " ", parts[1], " ", parts[4]))
			}
			cursor, behind = page[0], page[2].(int64)
		}
		feeds = append(feeds, lines)
	}
	return feeds
}

// expectFeedsBegin checks that the feeds still have all that they had, from its very first entry.
func expectFeedsBegin(t *testing.T, c *cluster.Cluster, before [][]string) {
	t.Helper()
	for chain, now := range feedsOf(t, c) {
		if had := before[chain]; len(had) < 10 || len(now) < len(had) || !slices.Equal(now[:len(had)], had) {
			t.Fatalf("chain %d's feed has %d entries, which do not begin with the %d that it had", chain, len(now), len(had))
		}
	}
}
