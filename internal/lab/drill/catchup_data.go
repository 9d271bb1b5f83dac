package drill

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/history"
)

const (
	bulkKeys       = 750_000
	bulkValueBytes = 5_000_000_000 / bulkKeys
	bulkPerRequest = 5

	// An empty learner takes a snapshot of a chain with so many entries, and replays a shorter one.
	tooManyToReplay = 1100
)

// bulk is the chain's data: incompressible values that a seed gives again, so the drill need not keep them.
type bulk struct {
	seed     uint64
	requests int
}

func (b bulk) keys() int      { return b.requests * bulkPerRequest }
func (b bulk) bytes() float64 { return float64(b.keys()) * bulkValueBytes }

func (b bulk) key(n int) string { return fmt.Sprintf("{bulk:%d}:%d", n/bulkPerRequest, n) }

func (b bulk) value(n int) string {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], b.seed)
	binary.BigEndian.PutUint64(seed[8:], uint64(n))
	value := make([]byte, bulkValueBytes)
	rand.NewChaCha8(seed).Read(value)
	return string(value)
}

func (b bulk) txn(i int, steps ...string) []byte {
	return encode(append([]string{"TXN", b.key(i * bulkPerRequest), fmt.Sprint("bulk-", i)}, steps...)...)
}

func (r *run) load(b bulk, head *cluster.Process) {
	r.note("loading %.2f GB in %d keys", b.bytes()/1e9, b.keys())
	r.askMany(head, b.requests, r.claim(history.Tested, "the data was loaded"), func(i int) ([]byte, string) {
		var steps []string
		for n := i * bulkPerRequest; n < (i+1)*bulkPerRequest; n++ {
			steps = append(steps, "3", "SET", b.key(n), b.value(n))
		}
		return b.txn(i, steps...), "*"
	})
	r.figure("The chain", "%.2f GB in %d keys, beside the store workload's players", b.bytes()/1e9, b.keys())
}

func (r *run) auditBulk(b bulk, survivor *cluster.Process) {
	r.note("reading every key and request ID back from %s", survivor.Name)
	r.askMany(survivor, b.keys(), r.claim(history.Durable, "the newcomer alone has every byte of every key"), func(n int) ([]byte, string) {
		return encode("GET", b.key(n)), string(command.AppendBulk(nil, b.value(n)))
	})
	r.askMany(survivor, b.requests, r.claim(history.AtMostOnce, "the newcomer alone knows every request ID"), func(i int) ([]byte, string) {
		return b.txn(i, "2", "DEL", b.key(i*bulkPerRequest)), "-IDREUSED"
	})
}
