package peer

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// fullMessage sets every field, with a value of so many bytes in its entry.
func fullMessage(valueBytes int) chain.Message {
	var effects kv.Batch
	effects.Add(kv.Op{Kind: kv.Put, Key: []byte("dkey"), Value: make([]byte, valueBytes)})
	return chain.Message{
		Kind: chain.Feed, Chain: 399, From: 1 << 52, To: 2, View: 7,
		NewView: &view.View{Chain: 399, Number: 7, Members: []view.Member{{Node: "n1", Incarnation: 2, Since: 3}}, Star: true, Provisional: true, LongestLease: 78, Sizes: view.Sizes{Replicas: 5, MinReplicas: 2},
			Arbiters: view.Arbiters{Witnesses: []string{"n1", "n2"}, Managers: []string{"m1"}, Alone: 2}},
		ID: 4, Lease: 77, Asked: 5, Reads: 77, Still: 78, TimeOfDay: 1 << 60, TrustedTime: 1 << 59, DoubtFor: 79, Term: 80, Mark: 6, Commit: 8, MaxBytes: 9, Promised: true, SlowDisk: true, NearlyFull: true, Exhausted: true, Cold: true, TooFar: true,
		Last: view.Position{View: 7, Seq: 11}, Matched: view.Position{View: 6, Seq: 9},
		Entries: []kv.Entry{
			{Position: view.Position{View: 7, Seq: 10}, PrevView: 6},
			{Position: view.Position{View: 7, Seq: 11}, PrevView: 7, Time: 1 << 41, Effects: effects},
		},
	}
}

func receiveAll(stream io.Reader) (got []chain.Message, err error) {
	mesh := Mesh{Options: Options{
		Now: func() chain.Time { return 0 },
		Deliver: func(_ chain.Time, _ string, m *chain.Message) {
			got = append(got, *m)
			got[len(got)-1].Entries = slices.Clone(m.Entries)
		},
	}}
	for receiver := mesh.NewReceiver("n1"); err == nil; {
		err = receiver.Receive(stream)
	}
	return got, err
}

func TestMessagesSurviveTheWire(t *testing.T) {
	sent := []chain.Message{fullMessage(1), fullMessage(3 * readBuffer), fullMessage(readBuffer - 200), fullMessage(0)}
	for field, value := range reflect.ValueOf(sent[0]).Fields() {
		if value.IsZero() && field.Name != "Opening" { // which is not sent
			t.Fatalf("fullMessage leaves out %s", field.Name)
		}
	}
	var stream []byte
	for _, m := range sent {
		stream = new(encoder).appendFrame(stream, &m)
	}
	for _, reader := range []io.Reader{bytes.NewReader(stream), iotest.HalfReader(bytes.NewReader(stream))} {
		if got, err := receiveAll(reader); err != io.EOF || !reflect.DeepEqual(got, sent) {
			t.Errorf("the %d messages received differ from the %d sent (%v)", len(got), len(sent), err)
		}
	}
}

func TestPackedMessagesSurviveTheWire(t *testing.T) {
	var sent []chain.Message
	for _, valueBytes := range []int{1, 3 * readBuffer, readBuffer - 200, 0, fullFrameBytes / 3} {
		withView, packed := fullMessage(valueBytes), fullMessage(valueBytes)
		packed.NewView = nil
		sent = append(sent, packed, packed, withView, packed, packed, packed)
	}
	// Each field goes alone too, so that two which have changed places show.
	for i := range reflect.TypeFor[chain.Message]().NumField() {
		m := chain.Message{Entries: sent[0].Entries}
		reflect.ValueOf(&m).Elem().Field(i).Set(reflect.ValueOf(sent[0]).Field(i))
		sent = append(sent, m)
	}
	var queue frames
	for _, m := range sent {
		queue.add(&m)
	}
	stream := queue.take(nil)
	for _, reader := range []io.Reader{bytes.NewReader(stream), iotest.HalfReader(bytes.NewReader(stream))} {
		if got, err := receiveAll(reader); err != io.EOF || !reflect.DeepEqual(got, sent) {
			t.Errorf("the %d messages received differ from the %d sent (%v)", len(got), len(sent), err)
		}
	}
}

func TestAPackedMessageThatIsCutShortIsRefused(t *testing.T) {
	packed := appendPacked(nil, new(fullMessage(4)))
	for size := range len(packed) {
		if _, err := unpack(packed[:size:size], new(chain.Message)); err == nil {
			t.Fatalf("took %d bytes of %d", size, len(packed))
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(appendPacked(nil, new(fullMessage(4))))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var first, second chain.Message
		if _, err := unpack(packed, &first); err != nil {
			return
		}
		if rest, err := unpack(appendPacked(nil, &first), &second); err != nil || len(rest) > 0 || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func TestFlippedBitIsNeverDelivered(t *testing.T) {
	frame := new(encoder).appendFrame(nil, new(fullMessage(4)))
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, _ := receiveAll(bytes.NewReader(damaged)); len(got) > 0 {
			t.Fatalf("delivered a message with bit %d flipped", bit)
		}
	}
}

func TestUnknownFieldsAreSkipped(t *testing.T) {
	sent := fullMessage(1)
	encoded := protowire.AppendVarint(protowire.AppendTag(new(encoder).append(nil, &sent), 100, protowire.VarintType), 1)
	encoded = protowire.AppendString(protowire.AppendTag(encoded, 101, protowire.BytesType), "from a later release")
	var got chain.Message
	if err := new(decoder).decode(encoded, &got); err != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(new(encoder).append(nil, new(fullMessage(4))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second chain.Message
		if new(decoder).decode(encoded, &first) != nil {
			return
		}
		if err := new(decoder).decode(new(encoder).append(nil, &first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
