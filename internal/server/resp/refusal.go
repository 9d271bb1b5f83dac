package resp

import "bytes"

// Unavailable starts the error for an attempt that certainly had no effect, and may be made again.
// No client library knows the word, so none sends the command again by itself, out of its place in a pipeline.
const Unavailable = "UNAVAILABLE"

// CutRefusal returns the reason, if a reply is an error that starts with Unavailable.
func CutRefusal(reply []byte) (reason []byte, refused bool) {
	if len(reply) == 0 || reply[0] != '-' {
		return nil, false
	}
	word, reason, _ := bytes.Cut(bytes.TrimSpace(reply[1:]), []byte(" "))
	return reason, string(word) == Unavailable
}
