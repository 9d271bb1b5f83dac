package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

const (
	viewsTimeout = time.Second
	// maxViewsBytes is far above the views of 16,384 chains.
	maxViewsBytes = 32 << 20
	// MostViews is how many one answer gives. An overloaded node loses its leader, and to pass it 16,384 would overload both.
	MostViews = 512
)

// ViewNumbers has the number of each chain's view, as varints. Nodes that agree, as nearly all do, need only compare the bytes.
type ViewNumbers struct {
	chains  int
	varints []byte
}

// NewViewNumbers asks for the number of each of so many chains.
func NewViewNumbers(chains int, number func(view.ChainID) view.Number) ViewNumbers {
	varints := make([]byte, 0, chains)
	for id := range chains {
		varints = binary.AppendUvarint(varints, uint64(number(view.ChainID(id))))
	}
	return ViewNumbers{chains, varints}
}

func (v ViewNumbers) list() []view.Number {
	numbers := make([]view.Number, 0, v.chains)
	for rest := v.varints; len(numbers) < view.MaxChainIDs; {
		number, size := binary.Uvarint(rest)
		if size <= 0 {
			break
		}
		numbers, rest = append(numbers, view.Number(number)), rest[size:]
	}
	return numbers
}

// send writes a length (4) and the varints.
func (v ViewNumbers) send(conn net.Conn) error {
	_, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(v.varints))), v.varints...))
	return err
}

// receiveOthers reads what send has written, and returns none if they are the same as v.
func (v ViewNumbers) receiveOthers(conn net.Conn) (theirs []view.Number, err error) {
	input := bufio.NewReader(io.LimitReader(conn, maxViewsBytes))
	var size uint32
	if err := binary.Read(input, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	varints := make([]byte, min(size, view.MaxChainIDs*binary.MaxVarintLen64))
	if _, err := io.ReadFull(input, varints); err != nil || bytes.Equal(varints, v.varints) {
		return nil, err
	}
	return ViewNumbers{v.chains, varints}.list(), nil
}

// NewerViews asks a node for the views that outnumber the known ones (V3). It returns none if that fails.
func (m *Mesh) NewerViews(ctx context.Context, node string, known ViewNumbers) (newer []*view.View) {
	conn, err := m.Dial(ctx, node, transport.Views)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(viewsTimeout))
	if known.send(conn) != nil || json.NewDecoder(io.LimitReader(conn, maxViewsBytes)).Decode(&newer) != nil {
		return nil
	}
	return slices.DeleteFunc(newer, func(v *view.View) bool { return v == nil || int(v.Chain) >= known.chains })
}

// ServeViews is the other side of NewerViews.
func ServeViews(conn net.Conn, ours ViewNumbers, newest func(view.ChainID) *view.View) error {
	conn.SetDeadline(time.Now().Add(viewsTimeout))
	theirs, err := ours.receiveOthers(conn)
	if err != nil {
		return err
	}
	var behind []view.ChainID
	if len(theirs) > 0 {
		for id, number := range ours.list() {
			if id < len(theirs) && number > theirs[id] {
				behind = append(behind, view.ChainID(id))
			}
		}
	}
	// Each asker gets others, so that a chain's members have them all the sooner between them.
	rand.Shuffle(len(behind), func(i, j int) { behind[i], behind[j] = behind[j], behind[i] })
	var newer []*view.View
	for _, id := range behind[:min(len(behind), MostViews)] {
		newer = append(newer, newest(id))
	}
	return json.NewEncoder(conn).Encode(newer)
}
