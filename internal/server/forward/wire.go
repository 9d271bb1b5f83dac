package forward

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/server/lane"
	"github.com/tallow-arcade/picket/internal/server/resp"
)

// A link carries RESP. Both ends number the requests, from 0 for the greeting, and each later reply
// comes after the number of its request. Replies do not keep their order, or one stalled chain would hold up all the others.
//
// A link carries many clients, and neither end may stop reading it for the sake of one. So each
// request brings credit: the room that its own node has set aside for the reply. A request whose reply
// needs more is paused, and goes on when its own node resumes it:
//
//	──► Note{Request, client, credit} SMEMBERS s
//	◄── :-7  :2621440        request 7 is paused, has had no effect, and needs so much room
//	──► Note{Resume, 7}
//	◄── :-7  $65540 ...      a piece of its reply; it is paused again
//	──► Note{Resume, 7}
//	◄── :7   $1234 ...       the last piece. A reply that needs only one comes as it is
//
// A stream that has to wait for others to end is paused with a smaller need, and so gives its room back.
//
// A Request note with no request after it says that the client has gone, and has a slot in place of credit.
// Those of its requests on that slot that have not run are then refused.
//
// A request may be on its way while the one before it is refused or turned away, and must not pass that one.
// So its note says that it is behind another of its client's on the slot, and it then gets lane.ErrBehind.

// Note is a word that a node puts before a request, or sends by itself.
type Note struct {
	Kind   NoteKind
	ID     uint64 // the client of a Request, or else the number of a paused request
	Credit int
	Behind bool
}

// behindBit is in a note's ID.
const behindBit = 1 << 63

// NoteKind is a note's first byte, with which no command starts.
type NoteKind byte

const (
	Request NoteKind = iota
	Resume
	Drop // The request, and those that wait behind it, are no longer wanted.
	Ping // It is answered as request 0.
)

// Pong is the answer to a Ping. A node may also send it unasked.
const Pong = ":0\r\n+PONG\r\n"

// patienceFormat is a Pong that says more: a write's number, and the milliseconds after which its head would give it up.
const patienceFormat = "+PATIENCE %d %d\r\n"

// AppendPatience is for a write that has waited for a while.
func AppendPatience(out []byte, number uint64, left time.Duration) []byte {
	return fmt.Appendf(out, ":0\r\n"+patienceFormat, number, left.Milliseconds())
}

const noteSize = 1 + 8 + 4

// ParseNote reports whether a word is a note.
func ParseNote(word []byte) (Note, bool) {
	if len(word) != noteSize || NoteKind(word[0]) > Ping {
		return Note{}, false
	}
	id := binary.BigEndian.Uint64(word[1:])
	return Note{NoteKind(word[0]), id &^ behindBit, int(binary.BigEndian.Uint32(word[9:])), id&behindBit != 0}, true
}

// append encodes the note, which so many words of its request must follow.
func (n Note) append(out []byte, words int) []byte {
	note := [noteSize]byte{byte(n.Kind)}
	if n.Behind {
		n.ID |= behindBit
	}
	binary.BigEndian.PutUint64(note[1:], n.ID)
	binary.BigEndian.PutUint32(note[9:], uint32(n.Credit))
	return command.AppendBulk(command.AppendArray(out, 1+words), note[:])
}

// doubt is another node's chain.ErrInDoubt, in its own words.
type doubt string

func (d doubt) Error() string      { return string(d) }
func (doubt) Is(target error) bool { return target == chain.ErrInDoubt }

// deliverError ends a call with an error reply. One that tells what became of the attempt gets its type back.
func deliverError(call Call, reply []byte) {
	text := bytes.TrimSpace(reply[1:])
	reason, refused := resp.CutRefusal(reply)
	switch {
	case refused && chain.TryAgain(reason).Error() == command.ErrInEscrow.Error(): // This is the request's own answer, from a sound chain.
		call.Deliver(command.AppendError(nil, command.ErrInEscrow.Error()))
	case refused:
		call.Done(chain.TryAgain(reason))
	case bytes.HasPrefix(text, []byte("MOVED ")):
		call.Done(Moved(text[bytes.LastIndexByte(text, ' ')+1:]))
	case bytes.HasPrefix(text, []byte("BEHIND ")):
		call.Done(lane.ErrBehind)
	case bytes.HasPrefix(text, []byte("INDOUBT ")):
		call.Done(doubt(text))
	default:
		call.Deliver(reply)
	}
}
