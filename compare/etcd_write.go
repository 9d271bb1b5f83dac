package main

import (
	"context"
	"encoding/json"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// An account is what the client last knew of a player. etcd cannot add to a
// number, so a write is a compare-and-swap; with this copy it takes one round
// trip and no read, and the lock keeps a popular player's writes from colliding.
type account struct {
	sync.Mutex
	values    [parts]numbers
	revisions [parts]int64
}

// write applies an operation at most once: its reply is stored under its ID, in the same transaction.
func (s *etcdStore) write(ctx context.Context, leader clientv3.KV, op *workload.Op) (reply workload.Reply, _ error) {
	receipt := "request:" + op.ID
	isNew := clientv3.Compare(clientv3.CreateRevision(receipt), "=", 0)
	if op.Kind == workload.WriteSave {
		header, body := op.SaveData()
		_, err := leader.Txn(ctx).If(isNew).Then(clientv3.OpPut(saveKey(op), string(header[:])+string(body)), clientv3.OpPut(receipt, "")).Commit()
		return reply, err
	}
	found, _ := s.accounts.LoadOrStore(op.Player, new(account))
	a := found.(*account)
	a.Lock()
	defer a.Unlock()
	for {
		reply, changed := a.decide(op)
		first, _ := json.Marshal(reply)
		conditions, puts, gets := []clientv3.Cmp{isNew}, []clientv3.Op{clientv3.OpPut(receipt, string(first))}, []clientv3.Op{}
		for p := range parts {
			key := p.key(op.Player)
			gets = append(gets, clientv3.OpGet(key))
			if changed[p] != nil || p == wallet {
				conditions = append(conditions, clientv3.Compare(clientv3.ModRevision(key), "=", a.revisions[p]))
			}
			if changed[p] != nil {
				puts = append(puts, clientv3.OpPut(key, changed[p].pack()))
			}
		}
		done, err := leader.Txn(ctx).If(conditions...).Then(puts...).Else(append(gets, clientv3.OpGet(receipt))...).Commit()
		if err != nil {
			return reply, err
		}
		for p := range parts {
			if done.Succeeded && changed[p] != nil {
				a.values[p], a.revisions[p] = changed[p], done.Header.Revision
			} else if !done.Succeeded {
				for _, kv := range done.Responses[p].GetResponseRange().Kvs {
					a.values[p], a.revisions[p] = unpack(kv.Value), kv.ModRevision
				}
			}
		}
		if done.Succeeded {
			return reply, nil
		}
		if stored := done.Responses[parts].GetResponseRange().Kvs; len(stored) > 0 {
			err := json.Unmarshal(stored[0].Value, &reply)
			return reply, err
		}
	}
}

// decide runs a write on the account, and returns the new values of the parts that it changes.
func (a *account) decide(op *workload.Op) (reply workload.Reply, changed [parts]numbers) {
	balance := a.values[wallet].balance()
	switch {
	case op.Kind == workload.Purchase && balance < op.Amount, op.Kind == workload.Enrol && balance >= 0:
		reply.Declined = true
	case op.Kind == workload.Purchase:
		reply.Balance, reply.Count = balance-op.Amount, a.values[inventory].at(op.Item)+1
		changed[wallet], changed[inventory] = numbers{reply.Balance}, a.values[inventory].with(op.Item, 1, reply.Count)
		if reply.Entitled = a.values[entitlements].at(op.Entitlement) == 0; reply.Entitled {
			changed[entitlements] = a.values[entitlements].with(op.Entitlement, 1, 1)
		}
	case op.Kind == workload.Credit:
		reply.Balance = balance + op.Amount
		changed[wallet] = numbers{reply.Balance}
	case op.Kind == workload.Enrol:
		changed[wallet], changed[entitlements] = numbers{op.Amount}, a.values[entitlements].with(0, op.Count, 1)
	case op.Kind == workload.Stock:
		changed[inventory] = a.values[inventory].with(op.Item, op.Count, 1)
	}
	return reply, changed
}
