package importer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// picketReader keeps a connection to one of Picket's nodes. Any node reads any key, and every read is current.
type picketReader struct {
	mu      sync.Mutex
	options rueidis.ClientOption
	current *shard // nil after an error
	// failure ended the last try to connect, at triedAt.
	failure error
	triedAt time.Time
}

// node tries the next one, if the last has been dropped. Calls that wait together share one try.
func (p *picketReader) node(ctx context.Context) (*shard, error) {
	called := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil && (p.failure == nil || !p.triedAt.After(called)) {
		p.current, p.failure = p.connectNext(ctx)
		p.triedAt = time.Now()
	}
	return p.current, p.failure
}

func (p *picketReader) connectNext(ctx context.Context) (*shard, error) {
	addrs := p.options.InitAddress
	p.options.InitAddress = slices.Concat(addrs[1:], addrs[:1])
	// A stopping node says MOVED to every read on a connection that has asked for the map, so another one reads.
	guide, err := connect(p.options, addrs[0])
	if err != nil {
		return nil, err
	}
	defer guide.conn.Close()
	if _, _, err := guide.clusterMasters(ctx); err == nil { // The nodes that the user gave may all go.
		others := slices.DeleteFunc(slices.Collect(maps.Keys(guide.nodes)), func(addr string) bool { return slices.Contains(addrs, addr) })
		p.options.InitAddress = append(p.options.InitAddress, others...)
	}
	node, err := connect(p.options, addrs[0]) // A tenant may lack INFO.
	if err != nil {
		return nil, err
	}
	node.isPicket, node.anyProcess, node.tellsDeadlines, node.hasFieldDeadlines = true, true, true, true
	return node, nil
}

// drop takes a node that has failed, or nil.
func (p *picketReader) drop(node *shard) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if node != nil && node == p.current {
		node.conn.Close()
		p.current = nil
	}
}

// close must follow all other calls.
func (p *picketReader) close() { p.drop(p.current) }

// findNodes learns of the others while one that the user gave is still up.
func (p *picketReader) findNodes(ctx context.Context) error {
	return p.retry(ctx, func(node *shard) error {
		p.drop(node) // It may be long dead by the first read.
		return nil
	})
}

// read returns nil for a key that does not exist.
func (p *picketReader) read(ctx context.Context, key string) (held *contents, err error) {
	err = p.retry(ctx, func(node *shard) (err error) {
		held, err = node.read(ctx, node.beginReads(ctx, []string{key})[0], func(int) error { return nil })
		if errors.Is(err, errVanished) {
			held, err = nil, nil
		}
		return err
	})
	return held, err
}

// retry rides out a failover. Its patience begins at the first failure, since a silent node may take that long to fail.
func (p *picketReader) retry(ctx context.Context, use func(node *shard) error) error {
	for failedAt := (time.Time{}); ; {
		node, err := p.node(ctx)
		if err == nil {
			err = use(node)
		}
		if err == nil || isDenied(err) {
			return err
		}
		p.drop(node)
		if failedAt = cmp.Or(failedAt, time.Now()); time.Since(failedAt) > patience || !wait.Sleep(ctx, retryPause) {
			return err
		}
	}
}

func isDenied(err error) bool {
	reply, isReply := errors.AsType[*rueidis.RedisError](err)
	return isReply && strings.HasPrefix(reply.Error(), "NOPERM")
}
