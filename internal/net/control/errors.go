package control

import (
	"errors"
	"fmt"
)

// Code says what kind of Error a manager answered with.
type Code string

const (
	WrongVersion Code = "wrong-version"
	WrongCluster Code = "wrong-cluster"
	NameTaken    Code = "name-taken"
	Invalid      Code = "invalid"     // the request will never succeed as it is
	Unavailable  Code = "unavailable" // ask another manager, or ask again later
	Waiting      Code = "waiting"     // like Unavailable, and the message says what the manager waits for (M3)
)

// Error is a manager's refusal.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Process is that of a manager which refuses a note. Two that each wait to be reached by the other thus find each other (I2).
	Process uint64 `json:"process,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf makes an Error.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code of a manager's refusal. Any other failure counts as Unavailable.
func CodeOf(err error) Code {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return Unavailable
}

// ProcessOf returns the Process of a refusal, or 0.
func ProcessOf(err error) uint64 {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Process
	}
	return 0
}

// passes reports whether a call that failed so is worth repeating.
func passes(err error) bool { return CodeOf(err) == Unavailable || CodeOf(err) == Waiting }
