package peer

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

func signalOf(kind chain.Kind, valueBytes int) chain.Signal {
	s := chain.Signal{Kind: kind, Chain: 399, View: 7, From: 1 << 52, To: 2, Seq: 11}
	if kind == chain.Append {
		s.Entries = fullMessage(valueBytes).Entries
	}
	return s
}

func TestSignalsSurviveTheWireInOrderWithMessages(t *testing.T) {
	var queue frames
	var sent []chain.Signal
	for i := range 3 * GroupSize {
		for _, kind := range []chain.Kind{chain.Append, chain.Mark, chain.Commit} {
			sent = append(sent, signalOf(kind, i*i*i))
			queue.addSignal(&sent[len(sent)-1])
		}
		queue.add(&chain.Message{Kind: chain.Question})
	}
	for range 2 * GroupSize {
		sent = append(sent, signalOf(chain.Mark, 0))
		queue.addSignal(&sent[len(sent)-1])
	}
	stream := queue.take(nil)
	for _, reader := range []io.Reader{bytes.NewReader(stream), iotest.HalfReader(bytes.NewReader(stream))} {
		var got []chain.Signal
		var err error
		questions := 0
		mesh := Mesh{Options: Options{
			Now: func() chain.Time { return 0 },
			Deliver: func(chain.Time, string, *chain.Message) {
				if questions++; len(got) != 3*questions {
					t.Fatalf("question %d came after %d signals", questions, len(got))
				}
			},
			DeliverSignals: func(_ chain.Time, _ string, signals []chain.Signal) {
				for _, s := range signals {
					s.Entries = slices.Clone(s.Entries)
					got = append(got, s)
				}
			},
		}}
		for receiver := mesh.NewReceiver("n1"); err == nil; {
			err = receiver.Receive(reader)
		}
		if err != io.EOF || !reflect.DeepEqual(got, sent) || questions != 3*GroupSize {
			t.Errorf("sent %d signals; got %d that differ, or %d questions (%v)", len(sent), len(got), questions, err)
		}
	}
}

func TestAMalformedSignalIsRefused(t *testing.T) {
	whole, gapped := signalOf(chain.Append, 4), signalOf(chain.Append, 4)
	gapped.Entries[1].Seq++
	bad := [][]byte{appendSignal(nil, &gapped), appendSignal(nil, &chain.Signal{Kind: chain.Append}), appendSignal(nil, &chain.Signal{Kind: chain.Want})}
	packed := appendSignal(nil, &whole)
	for size := range len(packed) {
		bad = append(bad, packed[:size:size])
	}
	for _, b := range bad {
		var group signals
		if _, err := group.unpack(b); err == nil || len(group.list) > 0 {
			t.Fatalf("took %x", b)
		}
	}
}
