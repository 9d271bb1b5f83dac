package resp

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/wait"
)

// ErrTooLarge says that a request is over the limit. The reader skips it, and can be used further.
var ErrTooLarge = errors.New("request is too large")

// ErrNoRoom says that a large request has to wait for its turn at the budget.
var ErrNoRoom = errors.New("no room for a large request yet")

// RequestReader splits a client's input into requests.
// Only Fill does I/O, so the caller knows where each batch ends.
type RequestReader struct {
	buffer
	// Limit is the most bytes that one request may take on the wire.
	Limit int

	// Retained is how many bytes of earlier requests wait for the client to finish them, as those of a MULTI do.
	// They count as a part of the present request.
	Retained int

	// These are for a large request, if the reader has joined a Budget.
	budget                          *Budget
	request, transaction, overdraft *wait.Claim
	stall                           *stallTimer
	most                            int       // the bytes that the present request may come to
	movedAt                         time.Time // when it last grew by Small bytes

	words [][]byte
	// A request that is not whole yet has been checked up to scanned, and lacks
	// so many words from there. Each byte is thus looked at twice at most,
	// however slowly the request arrives.
	scanned, missing int
	// An oversized request is dropped as it arrives: skip bytes, and then the missing words.
	skipping bool
	skip     int
}

// NewRequestReader returns a reader of src.
func NewRequestReader(src io.Reader, limit int) *RequestReader {
	return &RequestReader{buffer: buffer{src: src}, Limit: limit}
}

// Join has the reader claim memory for large requests. If it has to wait for that, wake is called when it may go on.
func (r *RequestReader) Join(budget *Budget, conn net.Conn, wake func()) {
	r.budget, r.stall = budget, budget.newStallTimer(conn, "sending its request")
	r.request, r.transaction, r.overdraft = budget.Requests.NewClaim(wake), budget.Transactions.NewClaim(wake), budget.Overdraft.NewClaim(wake)
}

// Close gives back what the reader holds of a budget.
func (r *RequestReader) Close() {
	if r.budget != nil {
		r.stall.Stop()
		r.request.Release()
		r.endTransaction()
	}
}

// Fill reads from the source once. It invalidates what was returned before.
// After ErrNoRoom, or the source's own error for having nothing yet, it may be called again.
func (r *RequestReader) Fill() error {
	if r.budget == nil {
		return r.buffer.Fill()
	}
	size, before := r.nextSize(), r.Retained+r.Buffered()
	if r.Buffered() < Small {
		size = min(size, Small)
	} else {
		size = min(size, r.most)
	}
	if before < Small {
		r.request.Release() // An earlier request's claim ends only now, when its connection has room for the next.
		r.endTransaction()
		r.movedAt = time.Time{}
		return r.fill(size, Small)
	}
	if !r.claimMemory() {
		r.stall.Stop()
		r.movedAt = time.Time{} // The wait is not the client's doing.
		return ErrNoRoom
	}
	err := r.fill(size, Small-1) // So less than Small bytes of the next request are left over.
	if (r.Retained+r.Buffered())/Small != before/Small || r.movedAt.IsZero() {
		r.movedAt = time.Now()
	}
	if err != nil {
		r.stall.Start(r.movedAt)
	} else {
		r.stall.Stop()
	}
	return err
}

// claimMemory reports whether the reader holds enough of the budget to read on.
func (r *RequestReader) claimMemory() bool {
	if r.Retained == 0 {
		r.endTransaction()
		return r.request.Cover(r.most)
	}
	r.request.Release()
	need := r.Retained + 2*Small
	if r.Buffered() >= Small {
		need = r.Retained + r.most
	}
	if r.overdraft.Held() > 0 || r.transaction.Held() >= need {
		return true
	}
	// A transaction cannot let go of what it has. Without the overdraft, they could all wait for each other.
	if !r.transaction.Take(need-r.transaction.Held()) && !r.overdraft.Take(1) {
		return false
	}
	r.transaction.Withdraw()
	r.overdraft.Withdraw()
	return true
}

func (r *RequestReader) endTransaction() {
	r.transaction.Release()
	r.overdraft.Release()
}

// Next returns the words of the next request, or nil if Fill must come first.
// They are valid until the next call of either.
func (r *RequestReader) Next() ([][]byte, error) {
	if cap(r.words) > 1024 {
		r.words = nil
	}
	for {
		if r.skipping {
			if err := r.skipRequest(); err != nil || r.skipping {
				return nil, err
			}
		}
		if r.Buffered() == 0 {
			clear(r.words[:cap(r.words)]) // They would keep an outgrown buffer alive.
			return nil, nil
		}
		parse := r.inline
		if r.data[r.start] == '*' {
			parse = r.array
		}
		r.words = r.words[:0]
		if whole, err := parse(); !whole {
			return nil, err
		}
		if len(r.words) > 0 {
			return r.words, nil
		}
	}
}

// array consumes a request in its usual form, an array of bulk strings.
func (r *RequestReader) array() (whole bool, err error) {
	in := r.unread()
	at, missing := r.scanned, r.missing
	resumed := missing > 0
	if !resumed {
		var ok bool
		if missing, at, ok = header(in); !ok || missing > maxWords {
			return false, ProtocolError("invalid multibulk length")
		} else if at == 0 {
			return false, nil
		}
	}
	for ; missing > 0; missing-- {
		n, size, err := bulkHeader(in[at:])
		if err != nil {
			return false, err
		}
		end := at + size + n
		if size > 0 && end+2 > r.Limit {
			r.start += at
			r.scanned, r.missing, r.skipping = 0, missing, true
			return false, ErrTooLarge
		}
		if size == 0 || end+2 > len(in) {
			r.scanned, r.missing, r.most = at, missing, r.Limit+maxHeader
			if missing == 1 && size > 0 {
				r.most = end + 2
			}
			return false, nil
		}
		if !endsLine(in[end:]) {
			return false, ProtocolError("a bulk string is longer than its length says")
		}
		if !resumed {
			r.words = append(r.words, in[at+size:end:end])
		}
		at = end + 2
	}
	r.scanned, r.missing = 0, 0
	if resumed {
		return r.array()
	}
	r.start += at
	return true, nil
}

func (r *RequestReader) skipRequest() error {
	for {
		dropped := min(r.skip, r.Buffered())
		r.start += dropped
		if r.skip -= dropped; r.skip > 0 {
			return nil
		}
		if r.missing == 0 {
			r.skipping = false
			return nil
		}
		n, size, err := bulkHeader(r.unread())
		if size == 0 {
			return err
		}
		r.skip = size + n + 2
		r.missing--
	}
}

// AppendRequest encodes a request.
func AppendRequest(out []byte, words [][]byte) []byte {
	out = command.AppendArray(out, len(words))
	for _, word := range words {
		out = command.AppendBulk(out, word)
	}
	return out
}
