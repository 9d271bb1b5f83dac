package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// BenchmarkLayout compares two ways to keep inventories in Pebble: a row for each
// field, as the store does, or one value for each key. Nothing is cached above Pebble.
func BenchmarkLayout(b *testing.B) {
	for _, layout := range []string{"rows", "packed"} {
		opts := Options{Dir: b.TempDir(), CacheBytes: 1 << 30}
		s, p, packed := open(b, opts), newPlayers(20000, 400, 60), layout == "packed"
		row := func(player int, field []byte) []byte {
			return appendRow(nil, p.chain(player), p.keyOf(player, inventory), field)
		}
		held := make([]block, p.count) // A write gets the old value for free, as from a cache that never misses.
		write := func(batch *pebble.Batch, player, item int) {
			if !packed {
				batch.Set(row(player, p.member(item)), p.bytes(2), nil)
				return
			}
			held[player] = held[player].with(p.member(item), p.bytes(2), true)
		}
		for player := range p.count {
			batch := s.db.NewBatch()
			held[player] = newBlock(0, []byte("d"), &fields{})
			for item := range p.items[player] {
				write(batch, player, item)
			}
			if packed {
				batch.Set(row(player, nil), held[player], nil)
			}
			must(b, batch.Commit(pebble.NoSync))
		}
		must(b, s.db.Flush())

		measure := func(name string, op func(player int)) {
			b.Run(layout+"/"+name, func(b *testing.B) {
				cpu, written := usage()
				for b.Loop() {
					op(p.draw())
				}
				must(b, s.db.Flush())
				cpuAfter, writtenAfter := usage()
				b.ReportMetric(float64(cpuAfter-cpu)/float64(b.N), "cpu-ns/op")
				b.ReportMetric(float64(writtenAfter-written)/float64(b.N), "disk-B/op")
			})
		}
		measure("write", func(player int) {
			batch := s.db.NewBatch()
			if write(batch, player, p.IntN(p.items[player])); packed {
				batch.Set(row(player, nil), held[player], nil)
			}
			must(b, batch.Commit(pebble.NoSync))
			batch.Close()
		})
		read := func(player int, field []byte, all bool) {
			it, _ := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
			defer it.Close()
			if packed {
				it.SeekPrefixGE(row(player, nil))
				held[player] = bytes.Clone(it.Value())
				return
			}
			var f fields
			for it.SeekPrefixGE(row(player, field)); all && it.Valid(); it.Next() {
				f.add(it.Key()[len(it.Key())-11:], it.Value())
			}
		}
		measure("field", func(player int) { read(player, p.member(p.IntN(p.items[player])), false) })
		measure("all", func(player int) { read(player, nil, true) })
		must(b, s.Close())
	}
}
