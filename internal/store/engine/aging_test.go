package engine

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/record"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/disk"
)

var agingIDs = flag.Int("aging-ids", 5, "millions of request IDs in BenchmarkAging")

func cpuTime() time.Duration {
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// BenchmarkAging fills the tables with nothing but request IDs, in write-backs like those of the peak, and logs what
// an ID has cost in each tenth of the way. None is forgotten, as within a day's retention.
//
//	go test ./internal/store/engine -run - -bench Aging/files -benchtime 1x -v -aging-ids 180
func BenchmarkAging(b *testing.B) {
	const chains, perBatch, perSecond = 400, 400, 25_000
	for _, kind := range []string{"rows", "files", "untimed"} {
		b.Run(kind, func(b *testing.B) {
			opts, dir := testOptions(b), b.TempDir()
			opts.FS, opts.Dir, opts.IncomingDir, opts.CacheBytes = vfs.Default, filepath.Join(dir, "state"), filepath.Join(dir, "in"), 256<<20
			opts.IDsInFiles = func() bool { return kind == "files" }
			e, err := Open(opts)
			e.check(err)
			defer e.Close()
			e.demand.hurrying.Add(1)
			receipt, keys := record.NewDelta().Add(nil, make([]byte, 50)), make([][]byte, perBatch)
			lookUp := func(chain view.ChainID, key []byte) {
				r := e.Read(chain)
				r.Row(key, nil)
				r.Close()
			}
			batches, count, written := *agingIDs*1e6/10/perBatch, 0, uint64(0)
			for range 10 {
				began := cpuTime()
				for range batches {
					chain := view.ChainID(count / perBatch % chains)
					for i := range keys {
						key := append(make([]byte, 0, 40), kv.SpaceTimed)
						key = binary.BigEndian.AppendUint64(key, uint64(1<<40+count/(perSecond/1000))<<16|uint64(i))
						if count++; kind == "untimed" {
							key = binary.BigEndian.AppendUint64(append(key[:0], kv.SpaceReceipt), rand.Uint64())
						}
						keys[i] = binary.BigEndian.AppendUint64(key, rand.Uint64())[:idLen]
						if kind == "untimed" && e.MayHaveUntimed(chain, keys[i]) {
							lookUp(chain, keys[i])
						}
					}
					slices.SortFunc(keys, bytes.Compare)
					batch := e.NewBatch(chain)
					for _, key := range keys {
						if !batch.Bundle(key, receipt) {
							batch.ChangeRows(key, receipt)
						}
					}
					batch.Commit(disk.Checkpoint{})
				}
				for e.Flush(); e.db.Metrics().Compact.NumInProgress > 0; { // The load would outrun them, and so seem cheap.
					time.Sleep(100 * time.Millisecond)
				}
				took, metrics := cpuTime()-began, e.db.Metrics()
				var total uint64
				for _, level := range metrics.Levels {
					total += level.TableBytesFlushed + level.TableBytesCompacted
				}
				const lookups = 5000
				began = cpuTime()
				for range lookups {
					lookUp(view.ChainID(rand.N(chains)), binary.BigEndian.AppendUint64([]byte{kv.SpaceReceipt}, rand.Uint64()))
				}
				b.Logf("%4d million IDs: %5d ns each, and %4d bytes written to tables; asking Pebble for an untimed ID takes %v",
					count/1e6, int(took)/(batches*perBatch), int(total-written)/(batches*perBatch), (cpuTime()-began)/lookups)
				written = total
			}
		})
	}
}
