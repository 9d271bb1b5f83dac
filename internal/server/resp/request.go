package resp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/wait"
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
	forWords                        [len(wordClasses)]*wait.Claim
	opening                         *wait.Claim
	parsed                          *wait.Claim // one of forWords, if the latest request holds it
	mayClaim                        bool        // Fill's claims are looked at only then: among many connections, each is a miss of the cache
	stall                           *stallTimer
	least, most                     int       // the bytes that the present request may come to
	movedAt                         time.Time // when it last grew by Small bytes

	words [][]byte
	// A request that is not whole yet has been checked up to scanned, and lacks
	// so many words from there. Each byte is thus looked at twice at most,
	// however slowly the request arrives.
	scanned, missing int
	// An oversized request is dropped as it arrives: skip bytes, and then the missing words.
	skipping bool
	skip     int
	skipped  []byte
}

// NewRequestReader returns a reader of src.
func NewRequestReader(src io.Reader, limit int) *RequestReader {
	return &RequestReader{buffer: buffer{src: src}, Limit: limit}
}

// Join has the reader claim memory for large requests. If it has to wait for that, wake is called when it may go on.
func (r *RequestReader) Join(budget *Budget, conn net.Conn, wake func()) {
	r.budget, r.stall = budget, budget.newStallTimer(conn, "sending its request")
	r.request, r.transaction, r.overdraft = budget.Requests.NewClaim(wake), budget.Transactions.NewClaim(wake), budget.Overdraft.NewClaim(wake)
	r.opening = budget.Openings.NewClaim(wake)
	for class, part := range budget.Words {
		r.forWords[class] = part.NewClaim(wake)
	}
	budget.readers.Add(1)
}

// Close gives back what the reader holds of a budget.
func (r *RequestReader) Close() {
	if r.budget != nil {
		r.stall.Stop()
		r.endClaims()
		for _, claim := range r.forWords {
			claim.Release()
		}
		r.budget.readers.Add(-1)
	}
}

// Pause says that the caller reads no more for now, so the client is not to blame for a request that stays unfinished.
func (r *RequestReader) Pause() {
	if !r.movedAt.IsZero() {
		r.stall.Stop()
		r.movedAt = time.Time{}
	}
}

// Fill reads from the source once. It invalidates what was returned before.
// After ErrNoRoom, or the source's own error for having nothing yet, it may be called again.
func (r *RequestReader) Fill() error {
	if r.budget == nil {
		return r.buffer.Fill()
	}
	size, before, free := r.nextSize(), r.Retained+r.Buffered(), r.budget.allowance()
	if r.Buffered() < Small {
		size = min(size, Small)
	} else {
		size = min(size, r.most)
	}
	if before < free {
		if r.mayClaim {
			r.endClaims() // An earlier request's claim ends only now, when its connection has room for the next.
		}
		r.movedAt = time.Time{}
		return r.fill(min(size, free), free)
	}
	r.mayClaim = true
	large := before >= Small || r.Retained == 0 && r.least >= Small
	if large { // It waits its turn without an opening. That may take minutes, and shorter ones need the openings.
		r.opening.Release()
	} else {
		r.request.Release()
		r.endTransaction()
	}
	if !large && !r.opening.Cover(Small) || large && !r.claimMemory() {
		r.Pause()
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
	need := r.Retained + 2*Small
	if r.Buffered() >= Small {
		need = r.Retained + r.most
	}
	if r.overdraft.Held() > 0 || r.transaction.Held() >= need {
		r.request.Release()
		return true
	}
	// A transaction cannot let go of what it has. Without the overdraft, they could all wait for each other.
	if !r.transaction.Take(need-r.transaction.Held()) && !r.overdraft.Take(1) {
		return false
	}
	r.request.Release() // Until now it has covered what the session keeps of a WATCH.
	r.transaction.Withdraw()
	r.overdraft.Withdraw()
	return true
}

// Rest is Pause for a caller that may read no more for hours. It follows a whole request, outside any MULTI,
// and invalidates that request's words. The claims of earlier requests end now, since others may be waiting for them.
// If much is Retained they have to last, and until the next Pause the client is cut off should others need that memory.
func (r *RequestReader) Rest() {
	r.Pause()
	if cap(r.data) > Small && r.Buffered() <= Small {
		r.data, r.start, r.words = append(make([]byte, 0, Small), r.unread()...), 0, nil
	}
	r.parsed.Release()
	if r.Retained >= r.budget.allowance() && r.request.Held()+r.opening.Held()+r.transaction.Held()+r.overdraft.Held() > 0 {
		r.movedAt = time.Now()
		r.stall.StartIfShort(r.movedAt)
		return
	}
	r.endClaims()
}

// endClaims gives up what Fill has claimed.
func (r *RequestReader) endClaims() {
	r.request.Release()
	r.opening.Release()
	r.endTransaction()
	r.mayClaim = false
}

func (r *RequestReader) endTransaction() {
	r.transaction.Release()
	r.overdraft.Release()
}

// Next returns the words of the next request, or nil if Fill must come first.
// They are valid until the next call of either. After ErrNoRoom it must be called again, once the reader is woken.
func (r *RequestReader) Next() ([][]byte, error) {
	if cap(r.words) > 2*FewWords {
		r.words = nil
	}
	for {
		r.parsed.Release()
		r.parsed, r.least = nil, 0
		if r.skipping {
			if err := r.skipRequest(); err != nil || r.skipping {
				return nil, err
			}
		}
		if r.Buffered() == 0 {
			clear(r.words[:cap(r.words)]) // They would keep an outgrown buffer alive.
			return nil, nil
		}
		parse := (*RequestReader).inline
		if r.data[r.start] == '*' {
			parse = (*RequestReader).array
		}
		r.words = r.words[:0]
		if whole, err := parse(r); !whole {
			return nil, err
		}
		if len(r.words) > 0 {
			return r.words, nil
		}
	}
}

const (
	// A request of more than FewWords may have to claim WordCost for each, which is about what the parsers keep of a key besides its bytes.
	// It keeps that until its client has read the reply, so it claims no more than mostForWords, and leaves others their turn.
	FewWords     = 256
	WordCost     = 128
	mostForWords = 8 << 20
)

// wordClasses are the longest requests of each part of Budget.Words. So a short one never waits for a few long ones.
var wordClasses = [...]int{2 << 10, 16 << 10, maxWords}

// claimWords reports whether a request of so many words may be split.
func (r *RequestReader) claimWords(count int) bool {
	if count <= FewWords || r.budget == nil {
		return true
	}
	class, _ := slices.BinarySearch(wordClasses[:], count)
	claim := r.forWords[class]
	if count <= r.budget.freeWords() {
		claim.Withdraw() // It may have asked while there were more connections.
		return true
	}
	covered := claim.Cover(min(count*WordCost, mostForWords))
	if covered {
		r.parsed = claim
	}
	return covered
}

// array consumes a request in its usual form, an array of bulk strings.
func (r *RequestReader) array() (whole bool, err error) {
	count, first, ok := header(r.unread())
	switch {
	case !ok || count > maxWords:
		return false, ProtocolError("invalid multibulk length")
	case first == 0:
		return false, nil
	case r.missing == 0 && count <= FewWords:
		return r.walk(first, count, true)
	case r.missing == 0:
		r.scanned, r.missing = first, count
	}
	// One that has arrived in parts, or has many words, is split only once it is whole.
	if whole, err := r.walk(r.scanned, r.missing, false); !whole {
		return false, err
	}
	if !r.claimWords(count) {
		return false, ErrNoRoom
	}
	r.words = slices.Grow(r.words, count)
	return r.walk(first, count, true)
}

// walk goes over the request's missing words, from the given offset. If it is to split them off, it consumes a whole request.
func (r *RequestReader) walk(at, missing int, split bool) (whole bool, err error) {
	in := r.unread()
	for ; missing > 0; missing-- {
		n, size := shortBulkHeader(in[at:])
		if size == 0 {
			if n, size, err = bulkHeader(in[at:]); err != nil {
				return false, err
			}
		}
		end := at + size + n
		if size > 0 && end+2 > r.Limit {
			r.skipped = firstWord(in[:at])
			r.start += at
			r.scanned, r.missing, r.skipping = 0, missing, true
			return false, ErrTooLarge
		}
		if size == 0 || end+2 > len(in) {
			r.scanned, r.missing, r.least, r.most = at, missing, end, r.Limit+maxHeader
			if missing == 1 && size > 0 {
				r.most = end + 2
			}
			return false, nil
		}
		if !endsLine(in[end:]) {
			return false, ProtocolError("a bulk string is longer than its length says")
		}
		if split {
			r.words = append(r.words, in[at+size:end:end])
		}
		at = end + 2
	}
	if r.scanned, r.missing = 0, 0; split {
		r.start += at
	}
	return true, nil
}

// firstWord copies the name of the command from the well-formed start of a request, if it has got that far.
func firstWord(in []byte) []byte {
	const longest = 32
	_, at, _ := header(in)
	n, size, _ := bulkHeader(in[at:])
	return bytes.Clone(in[at+size:][:min(n, longest)])
}

// Skipped returns the name of the latest command that was too large.
func (r *RequestReader) Skipped() []byte { return r.skipped }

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
	out = appendHeader(out, '*', len(words))
	for _, word := range words {
		out = append(append(appendHeader(out, '$', len(word)), word...), "\r\n"...)
	}
	return out
}

func appendHeader(out []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(out, kind), int64(n), 10), "\r\n"...)
}
