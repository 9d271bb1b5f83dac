package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// etcdStore is a workload.Store. Reads are linearizable and spread over the
// members, and writes go straight to the leader.
type etcdStore struct {
	members  []*clientv3.Client
	metrics  []string
	leader   atomic.Pointer[clientv3.Client]
	accounts sync.Map // *workload.Player to *account
}

func (s *etcdStore) String() string        { return "one Raft group, linearizable reads from all, gRPC" }
func (s *etcdStore) Chains() int           { return 1 }
func (s *etcdStore) ChainOf(view.Slot) int { return 0 }

func (s *etcdStore) Open() workload.Conn {
	c := &etcdConn{store: s}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// etcdConn runs each attempt in a goroutine. The workload's backlog bounds them.
type etcdConn struct {
	store   *etcdStore
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func (c *etcdConn) Send(op *workload.Op) {
	const timeout = 5 * time.Second
	member, attempt, failure := c.store.members[rand.IntN(copies)], readEtcd, "UNAVAILABLE "
	if op.Kind.IsWrite() {
		member, attempt, failure = c.store.leader.Load(), c.store.write, "INDOUBT "
	}
	op.Node = member.Endpoints()[0]
	c.running.Go(func() {
		ctx, cancel := context.WithTimeout(c.ctx, timeout)
		defer cancel()
		if reply, err := attempt(ctx, member, op); err != nil {
			op.Fail(failure + err.Error())
		} else {
			op.Answer(&reply)
		}
	})
}

func (c *etcdConn) Flush() {}

func (c *etcdConn) Close() {
	c.cancel()
	c.running.Wait()
}

// readEtcd is one Get, whatever is read.
func readEtcd(ctx context.Context, member clientv3.KV, op *workload.Op) (reply workload.Reply, _ error) {
	key := saveKey(op)
	switch op.Kind {
	case workload.ReadWallet:
		key = wallet.key(op.Player)
	case workload.ReadItem, workload.ReadInventory:
		key = inventory.key(op.Player)
	case workload.ReadEntitlement, workload.ReadEntitlements:
		key = entitlements.key(op.Player)
	}
	got, err := member.Get(ctx, key)
	if err != nil {
		return reply, err
	}
	var value []byte
	if len(got.Kvs) > 0 {
		value = got.Kvs[0].Value
	}
	switch op.Kind {
	case workload.ReadSave:
		reply.Save = value
	case workload.ReadWallet:
		reply.Balance = unpack(value).balance()
	case workload.ReadItem:
		reply.Count = unpack(value).at(op.Item)
	case workload.ReadEntitlement:
		reply.Entitled = unpack(value).at(op.Entitlement) > 0
	default:
		for number, count := range unpack(value) {
			if count != 0 {
				reply.Holdings = append(reply.Holdings, workload.Holding{Number: number, Count: count})
			}
		}
	}
	return reply, nil
}
