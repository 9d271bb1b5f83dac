package command

import (
	"errors"
	"math"
)

// pieceSize is the least that a Sink is given at a time. A Sink that may take long
// gets no piece until the reply is as large as a value can be, so most replies stay whole.
const pieceSize = 64 << 10

// Sink takes a long reply piece by piece, so that it is never whole in memory.
type Sink interface {
	// Spill must not keep the piece. If Spill returns false the read ends, and its reply must be thrown away.
	Spill(piece []byte) bool
	// MayTakeLong is asked by a read that has much work to do, whatever its reply. If not, it ends likewise.
	MayTakeLong() bool
	// IsFar reports whether each piece costs a long round trip. All pieces are then as large as the first.
	IsFar() bool
}

// SpillTo has a read pass all but the end of its reply to the sink, until the next Parse.
func (r *Request) SpillTo(sink Sink) { r.sink = sink }

// Torn reports whether the last read failed after a part of its reply had been spilled. The rest is then worthless.
func (r *Request) Torn() bool { return r.execution != nil && r.execution.torn }

// Keeps returns about how much memory a read holds while its sink has a piece, besides that piece.
func (r *Request) Keeps() int { return r.execution.result + recordsKept(len(r.Keys())) }

// KeepsResult reports whether much of that is a result which was made whole.
func (r *Request) KeepsResult() bool { return r.execution.result > pieceSize }

// recordsKept is about what a state keeps of so many keys.
func recordsKept(keys int) int { return min(keys, 1024) * 4 << 10 }

// holdResult must come before the spilling of a result that takes so much memory.
func (x *execution) holdResult(bytes int) { x.result = max(x.result, bytes) }

// largestResult is about the most that a read in an EXEC may pass to holdResult.
func (s *spec) largestResult() int {
	switch s.name {
	case "sunion", "sinter", "sdiff", "zunion", "zinter", "zdiff", "srandmember", "hrandfield", "zrandmember":
		return 2 * maxGathered
	}
	if s.script {
		return MaxWriteReply
	}
	return 0
}

var errSinkClosed = errors.New("ERR the reply is no longer wanted")

// spill follows each item of a reply that may be long, and returns what to append the next to.
func (x *execution) spill(out []byte) []byte {
	if len(out) <= pieceSize && !x.pieceIsLate() || x.sink == nil {
		return out
	} else if x.inScript {
		x.takeLong()
		return out
	}
	return x.spillPiece(out)
}

// A reply that is never whole in memory needs no limit on what it reads. So bytesRead then counts from unlimited, afresh for each piece.
const unlimited = math.MinInt

// pieceIsLate has a stream that reads much for little make a short piece. Only between pieces can it be stopped, or let others have a turn.
func (x *execution) pieceIsLate() bool {
	const mostPerPiece = 16 << 20
	return unlimited+mostPerPiece < x.bytesRead && x.bytesRead < 0
}

func (x *execution) spillPiece(out []byte) []byte {
	if x.err != nil {
		return out
	}
	if x.bytesRead >= 0 {
		x.bytesRead = unlimited
	}
	if len(out) < MaxValue && (x.spilled == 0 || x.sink.IsFar()) && !x.pieceIsLate() && x.sink.MayTakeLong() {
		return out
	}
	x.bytesRead = unlimited
	// The sink may wait long for its client, and no large buffer should stay alive meanwhile.
	if cap(out) > 4*pieceSize {
		x.handToSink(out)
		return nil
	}
	x.handToSink(out)
	return out[:0]
}

func (x *execution) handToSink(piece []byte) {
	if x.spilled += len(piece); !x.sink.Spill(piece) {
		x.fail(errSinkClosed)
	}
}

// cutBack takes back the reply from the given offset on, to make way for an error.
func (x *execution) cutBack(out []byte, offset int) []byte {
	x.torn = x.torn || offset < x.spilled
	return out[:max(offset-x.spilled, 0)]
}
