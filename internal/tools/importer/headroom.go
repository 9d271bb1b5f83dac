package importer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/command"
)

// Replies that wait to be sent count toward Redis's maxmemory, so reading can make it evict keys. A server that may
// evict is therefore asked only for what fits in its free memory.

const evictionCure = "; raise its maxmemory, or set its maxmemory-policy to noeviction"

var (
	errNoHeadroom = errors.New("it is so near its maxmemory that reading it could make it evict keys" + evictionCure)
	errEvicted    = errors.New("the source has evicted keys, which may not have been copied" + evictionCure)
)

const (
	// spareBytes are left for connections and for pages of names.
	spareBytes = 2 << 20
	// A reply is reckoned at replyFactor times what its data takes in Redis, which only estimates that, and packs numbers.
	replyFactor = 4
	// largestPage is how many members a scan may give for a page of 256.
	largestPage = 512
)

// headroom paces the reads of a server that may evict.
type headroom struct {
	turn sync.Mutex
}

// headroomOf returns nil for a server that never evicts.
func headroomOf(info map[string]string) (*headroom, error) {
	if !mayEvict(info) {
		return nil, nil
	} else if freeBytes(info) <= 0 {
		return nil, errNoHeadroom
	}
	return new(headroom), nil
}

func mayEvict(info map[string]string) bool {
	return integer(info["maxmemory"]) > 0 && hasEvictingPolicy(info)
}

func freeBytes(info map[string]string) int64 {
	return integer(info["maxmemory"]) - integer(info["used_memory"]) + integer(info["mem_not_counted_for_evict"]) - spareBytes
}

// query is the requests for a string, or for one page of a collection.
type query struct {
	key      string
	kind     *collectionKind
	requests [][]string
}

// fetch returns the replies to all the queries. It fails if a key has been evicted, so none passes for deleted.
func (s *shard) fetch(ctx context.Context, queries ...query) (replies []rueidis.RedisResult, _ error) {
	if s.headroom == nil {
		return s.scan(ctx, requestsOf(queries)...)
	}
	s.headroom.turn.Lock()
	defer s.headroom.turn.Unlock()
	costs, err := s.costs(ctx, queries)
	if err != nil {
		return nil, err
	}
	for {
		count, err := s.howManyFit(ctx, costs)
		if err != nil || len(queries) == 0 {
			return replies, err
		} else if count == 0 {
			return nil, errNoHeadroom
		}
		more, err := s.scan(ctx, requestsOf(queries[:count])...)
		if err != nil {
			return nil, err
		}
		replies, queries, costs = append(replies, more...), queries[count:], costs[count:]
	}
}

func requestsOf(queries []query) (requests [][]string) {
	for _, q := range queries {
		requests = append(requests, q.requests...)
	}
	return requests
}

func (s *shard) howManyFit(ctx context.Context, costs []int64) (count int, _ error) {
	replies, err := s.scan(ctx, []string{"INFO", "memory"})
	if err != nil {
		return 0, err
	}
	memory, err := parseInfo(replies[0])
	if err != nil {
		return 0, err
	} else if !mayEvict(memory) {
		return len(costs), nil
	}
	for free := freeBytes(memory); count < len(costs) && costs[count] <= free; count++ {
		free -= costs[count]
	}
	return count, nil
}

// costs estimates the bytes of each query's replies.
func (s *shard) costs(ctx context.Context, queries []query) (costs []int64, _ error) {
	var requests [][]string
	for _, q := range queries {
		length := "STRLEN"
		if q.kind != nil {
			length = q.kind.length
		}
		requests = append(requests, []string{"MEMORY", "USAGE", q.key, "SAMPLES", "64"}, []string{length, q.key})
	}
	for pair := range slices.Chunk(s.pipeline(ctx, requests...), 2) {
		bytes, err := pair[0].AsInt64()
		if err != nil && !rueidis.IsRedisNil(err) {
			return nil, errors.New("it may evict, and does not tell its keys' sizes (" + err.Error() + "); allow MEMORY USAGE, or set its maxmemory-policy to noeviction")
		}
		length, _ := pair[1].AsInt64() // If the key has changed its type, its read fails too.
		if queries[len(costs)].kind == nil {
			bytes = min(length, command.MaxValue)
		} else if length > largestPage {
			bytes = bytes / length * largestPage
		}
		costs = append(costs, replyFactor*bytes+command.MaxKey)
	}
	return costs, nil
}
