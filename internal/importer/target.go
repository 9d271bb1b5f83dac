package importer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/redis/rueidis"

	"github.com/tallow-arcade/picket/internal/wait"
)

// picketReader keeps a connection to one of Picket's nodes. Any node reads any key, and every read is current.
type picketReader struct {
	mu      sync.Mutex
	options rueidis.ClientOption
	current *shard // nil after an error
}

// node tries the next one, if the last has been dropped.
func (p *picketReader) node(ctx context.Context) (*shard, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		return p.current, nil
	}
	addrs := p.options.InitAddress
	p.options.InitAddress = slices.Concat(addrs[1:], addrs[:1])
	// A connection that has asked for the map is sent MOVED as a hint, so another one reads.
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
	p.current = node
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

// read rides out a failover. It returns nil for a key that does not exist.
func (p *picketReader) read(ctx context.Context, key string) (held *contents, _ error) {
	for began := time.Now(); ; {
		node, err := p.node(ctx)
		if err == nil {
			held, err = node.read(ctx, node.beginReads(ctx, []string{key})[0], func(int) error { return nil })
		}
		if err == nil {
			return held, nil
		} else if errors.Is(err, errVanished) {
			return nil, nil
		}
		p.drop(node)
		if time.Since(began) > patience || !wait.Sleep(ctx, retryPause) {
			return nil, err
		}
	}
}
