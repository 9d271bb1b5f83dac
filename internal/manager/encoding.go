package manager

import (
	"bytes"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/protocol/plan"
)

// Raft's entries and snapshots are JSON. With 16,384 chains one can be 30 MB, and a failover or a restart waits for it.
// So each item of its long list has a line to itself, which any reader of JSON takes, and which lets all cores share the work.
// A large one is compressed too. journal/thousand-nodes.md has the measurements.

const compressedAbove = 256 << 10

func encodeDecision(d decision) ([]byte, error) {
	changes := d.Changes
	if len(changes) == 0 {
		return json.Marshal(d)
	}
	d.Changes = make([]plan.Change, 1)
	return encodeLined(d, `"changes":[`, "{}", changes)
}

func decodeDecision(data []byte) (d decision, err error) {
	changes, err := decodeLined[plan.Change](data, &d)
	d.Changes = append(d.Changes, changes...)
	return d, err
}

func encodeState(s state) ([]byte, error) {
	chains := s.Plan.Chains
	if len(chains) == 0 {
		return json.Marshal(s)
	}
	s.Plan = new(*s.Plan)
	s.Plan.Chains = make([]*plan.Chain, 1)
	return encodeLined(s, `"chains":[`, "null", chains)
}

func decodeState(data []byte) (*state, error) {
	s := &state{Plan: new(plan.State)}
	chains, err := decodeLined[*plan.Chain](data, s)
	if err == nil && len(chains) > 0 {
		s.Plan.Chains = chains
	}
	return s, err
}

// encodeLined encodes a frame, in which a list has this opening and one placeholder, and puts the items in its place.
func encodeLined[T any](frame any, opening, placeholder string, items []T) ([]byte, error) {
	encoded, err := json.Marshal(frame)
	before, after, found := bytes.Cut(encoded, []byte(opening+placeholder))
	if !found {
		return nil, errors.Join(err, errors.New("the list has no place in its frame"))
	}
	lines := make([][]byte, len(items))
	err = inParallel(len(items), func(i int) (err error) {
		lines[i], err = json.Marshal(&items[i])
		return err
	})
	data := slices.Concat(before, []byte(opening+"\n"), bytes.Join(lines, []byte(",\n")), []byte("\n"), after)
	if len(data) > compressedAbove {
		data = compressor().EncodeAll(data, nil)
	}
	return data, err
}

// decodeLined fills in the frame, and returns the items that have their own lines. Earlier releases wrote none such.
func decodeLined[T any](data []byte, frame any) (items []T, err error) {
	if bytes.HasPrefix(data, zstdMagic) {
		if data, err = decompressor().DecodeAll(data, nil); err != nil {
			return nil, err
		}
	}
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	if len(lines) < 3 {
		return nil, json.Unmarshal(data, frame)
	}
	if err := json.Unmarshal(slices.Concat(lines[0], lines[len(lines)-1]), frame); err != nil {
		return nil, err
	}
	items = make([]T, len(lines)-2)
	return items, inParallel(len(items), func(i int) error { return json.Unmarshal(bytes.TrimSuffix(lines[1+i], []byte(",")), &items[i]) })
}

// inParallel calls do for each number below count, and starts no goroutine for fewer than a batch.
func inParallel(count int, do func(int) error) error {
	const batch = 128
	from := func(first int) (err error) {
		for i := first; i < min(first+batch, count) && err == nil; i++ {
			err = do(i)
		}
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(max(runtime.GOMAXPROCS(0)-1, 1)) // Raft's heartbeats need a core too.
	for first := batch; first < count; first += batch {
		workers.Go(func() error { return from(first) })
	}
	return errors.Join(from(0), workers.Wait())
}

// Making a compressor or a decompressor fails only for a bad option.
var (
	zstdMagic  = []byte{0x28, 0xb5, 0x2f, 0xfd}
	compressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))
		return encoder
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil)
		return decoder
	})
)
