package resp

import (
	"errors"
	"io"
	"net"
	"time"
)

// ErrTooLarge says that a request is over the limit. The reader skips it, and can be used further.
var ErrTooLarge = errors.New("request is too large")

// RequestReader splits a client's input into requests.
// Only Fill does I/O, so the caller knows where each batch ends.
type RequestReader struct {
	buffer
	// Limit is the most bytes that one request may take on the wire.
	Limit int
	// Account, if set, is charged for the buffer while a request is half received.
	Account *Account
	charged int64
	began   time.Time // when that request's first part had been read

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

// Fill reads from the source once. It invalidates what was returned before.
// If the source has nothing yet and says so with an error, Fill may be called again.
func (r *RequestReader) Fill() error {
	size := r.nextSize()
	halfReceived := r.Account != nil && r.Buffered() > 0
	if halfReceived {
		if r.start > 0 || r.charged == 0 {
			r.began = time.Now()
		}
		r.Account.waitSince(input, r.began)
		if !r.charge(int64(size)) {
			return net.ErrClosed
		}
	} else if r.charged > 0 {
		r.charge(0)
	}
	err := r.fill(size)
	if halfReceived && err == nil {
		r.Account.waitSince(input, time.Time{})
	}
	return err
}

// MayWaitForRoom reports whether a request is so large that Fill might have to wait for the budget.
func (r *RequestReader) MayWaitForRoom() bool { return r.Buffered() >= busyBuffer/2 }

// charge has a large request wait for room, but not for ever: the room may all be
// held by other half-received requests, and then one of them has to be given up.
func (r *RequestReader) charge(size int64) bool {
	more := size - r.charged
	r.charged = size
	for more > 0 && size > busyBuffer && time.Since(r.began) < patienceWhenShort {
		if r.Account.Reserve(more) {
			return true
		}
		time.Sleep(searchPause)
	}
	return more == 0 || r.Account.Add(more)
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
			r.scanned, r.missing = at, missing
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
	out = appendHeader(out, '*', len(words))
	for _, word := range words {
		out = append(append(appendHeader(out, '$', len(word)), word...), "\r\n"...)
	}
	return out
}
