package workload

import (
	"strings"
)

// Errors that a Conn reports beside the server's own. Each starts an error's text.
const (
	Unreachable = "UNREACHABLE" // not sent: the node is down
	Backlog     = "BACKLOG"     // not sent: too much is waiting already
	Dropped     = "DROPPED"     // the connection broke, or its node was silent and has been replaced
	Timeout     = "TIMEOUT"     // the connection fell silent
	Garbled     = "GARBLED"     // the reply made no sense, which is a wrong answer
)

// errorKind returns the first word of an error.
func errorKind(err string) string {
	word, _, _ := strings.Cut(err, " ")
	return word
}

// retryable tells the errors that another attempt may get past.
func retryable(kind string) bool {
	switch kind {
	case "UNAVAILABLE", "TRYAGAIN", "INDOUBT", "MOVED", "NOSPACE", Unreachable, Backlog, Dropped, Timeout:
		return true
	}
	return false
}
