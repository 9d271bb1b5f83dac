// Package wire carries the workload to a cluster over RESP.
//
// It is not built on a Redis client, because the generator has to deliver a
// million operations a second on the cores that the servers leave it. It
// encodes and decodes in place, and allocates nothing for a read.
package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/near"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// ReadFrom says which members of a chain get its reads.
type ReadFrom string

const (
	AllReplicas ReadFrom = "all"
	Head        ReadFrom = "head"
	Tail        ReadFrom = "tail"
	// Near reads as the Go client does: from a few near and prompt nodes, with reads that would wait on connections of their own.
	Near ReadFrom = "near"
)

// Options say how to reach a cluster. Only Addrs is required.
type Options struct {
	Addrs    []string // of any nodes
	Managers []string // to count their CPU time too
	// Network carries the connections to the nodes, and AdminNetwork those to the managers.
	Network, AdminNetwork transport.Network
	TLS                   *tls.Config
	User, Password        string

	ReadFrom ReadFrom
	Zone     string // where this client is, for Near
	// Clients, if set, replaces the pipelined connections by so many in all, each with one request in flight.
	Clients int
	// Timeout is how long a connection may be silent while it owes a reply.
	// The default of 2 s is a little more than a node ever holds a request.
	Timeout time.Duration
	// RedisReplicas, if set, says that this is Redis Cluster with a function named
	// txn. A write then counts only once WAIT has confirmed so many replicas.
	RedisReplicas int
}

// Store is a cluster, as a workload.Store.
type Store struct {
	pages   near.Pages
	options Options
	admin   *control.Client // nil without managers
	chains  int
	chainOf [view.SlotCount]uint16 // as of Dial
	router  *near.Router[*node]

	ctx        context.Context // ends with Close
	cancel     context.CancelFunc
	background sync.WaitGroup

	clientsPerNode int

	mu     sync.Mutex
	nodes  []*node // every one that was ever listed
	byAddr map[string]*node
}

// Dial learns the cluster's layout. It connects to a node only once there is something to send it.
func Dial(ctx context.Context, options Options) (*Store, error) {
	if len(options.Addrs) == 0 {
		return nil, errors.New("no node's address was given")
	}
	options.Network = cmp.Or[transport.Network](options.Network, transport.TCP{})
	options.AdminNetwork = cmp.Or[transport.Network](options.AdminNetwork, transport.TCP{})
	options.Timeout = cmp.Or(options.Timeout, 2*time.Second)
	s := &Store{options: options, byAddr: map[string]*node{}}

	var failures []error
	for _, addr := range options.Addrs {
		ranges, err := s.askLayout(ctx, addr)
		if err == nil {
			err = s.numberChains(ranges)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", addr, err))
			continue
		}
		// The layout is asked for every second, since a node forwards what it is not responsible for without complaint.
		s.router = near.NewRouter(ranges, near.Options[*node]{
			Seeds: options.Addrs, Zone: options.Zone, RefreshEvery: time.Second, NewNode: s.node, Layout: s.askLayout, Probe: s.probe,
		})
		nodes := len(s.router.Nodes())
		s.clientsPerNode = (options.Clients + nodes - 1) / nodes
		if len(options.Managers) > 0 {
			s.admin = control.NewClient(options.Managers, options.AdminNetwork)
		}
		s.ctx, s.cancel = context.WithCancel(context.Background())
		return s, nil
	}
	return nil, fmt.Errorf("no node gave the cluster's layout; check the addresses, and that the cluster is ready:\n%w", errors.Join(failures...))
}

// Close ends the store's own work. Close its Conns first.
func (s *Store) Close() {
	s.router.Close()
	s.cancel()
	s.background.Wait()
	if s.admin != nil {
		s.admin.Close()
	}
}

func (s *Store) String() string {
	connections := "pipelined connections"
	if s.options.Clients > 0 {
		connections = fmt.Sprint(s.options.Clients, " connections with one request each")
	}
	return fmt.Sprintf("%d chains, reads from %s, %s", s.chains, cmp.Or(s.options.ReadFrom, AllReplicas), connections)
}

// Chains implements workload.Store.
func (s *Store) Chains() int { return s.chains }

// ChainOf implements workload.Store.
func (s *Store) ChainOf(slot view.Slot) int { return int(s.chainOf[slot]) }

// Open implements workload.Store.
func (s *Store) Open() workload.Conn {
	if s.options.Clients > 0 {
		return &sharedClients{store: s, reader: s.router.NewReader()}
	}
	return newPipelines(s)
}

func (s *Store) isRedis() bool { return s.options.RedisReplicas > 0 }
