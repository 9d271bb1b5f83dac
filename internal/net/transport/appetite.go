package transport

import "errors"

// maxUnfinished is enough for any honest handshake, and for one record of TLS.
const maxUnfinished = 20 << 10

var errUnfinished = errors.New("the other side has sent more than a TLS handshake or record takes")

// Appetite bounds what crypto/tls reads before anything comes of it. By itself, it would keep a stranger's message of 256 KiB.
type Appetite struct{ taken int }

// Read passes one read of the socket on to TLS.
func (a *Appetite) Read(read func([]byte) (int, error), p []byte) (int, error) {
	if a.taken >= maxUnfinished {
		return 0, errUnfinished
	}
	n, err := read(p)
	a.taken += n
	return n, err
}

// Reset follows the handshake's end, and each read that gave plain text.
func (a *Appetite) Reset() { a.taken = 0 }
