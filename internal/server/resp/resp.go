// Package resp moves Redis's protocol between sockets and memory: it reads
// requests, frames replies, buffers output for clients that read slowly, and
// bounds the memory that all of this takes.
// What a request means, and how a reply is encoded, is package command's business.
package resp

// Redis's own limits. A length beyond them is garbage, and not worth reading past.
const (
	maxWords = 1<<31 - 1
	maxBulk  = 512 << 20
)

// ProtocolError says that the input is not RESP, so that nothing after it can be trusted.
type ProtocolError string

func (e ProtocolError) Error() string { return "ERR Protocol error: " + string(e) }
