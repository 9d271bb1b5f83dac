// Package control is how nodes and admin commands talk to the managers: JSON
// over HTTP, on a manager's view.ControlPort.
//
// A node runs a Session, which keeps one stream open to the Hub of every
// manager. A manager says on its streams when it starts to lead, so nodes turn
// to a new leader at once, without first having to time out on the old one.
// Admin commands use a Client. A Witness holds the managers' notes (M3).
package control

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tallow-arcade/picket/internal/view"
)

// ProtocolVersion changes when a process could misread an older one's requests.
const ProtocolVersion = 1

const (
	versionHeader = "Picket-Protocol"

	// maxMessage is far above a map or a report of 16,384 chains.
	maxMessage = 32 << 20

	// dialTimeout is short so that an attempt made during a partition does not
	// outlast it by much.
	dialTimeout = 500 * time.Millisecond
	// silenceLimit is how long either end of a stream waits for a word.
	silenceLimit = 2 * time.Second
)

// The paths on a manager's control port.
const (
	SessionPath = "/session"
	NotesPath   = "/notes"
	StatusPath  = "/status"
	InitPath    = "/init"
	LostPath    = "/lost"
	DrainPath   = "/drain"
	ReplacePath = "/replace"
	RebuildPath = "/rebuild"
)

// hello is a node's first message on a stream.
type hello struct {
	Node    view.NodeInfo `json:"node"`
	Cluster string        `json:"cluster,omitempty"`
}

// fromNode is each later message. One with nothing new in it is a heartbeat.
type fromNode struct {
	// Term is the term in which the node takes this manager to lead, or 0.
	Term uint64 `json:"term,omitempty"`
	// Watch asks for maps after version Have. A node watches the leader, or
	// every manager while there is none.
	Watch bool   `json:"watch,omitempty"`
	Have  uint64 `json:"have,omitempty"`
	// Report is a view.NodeReport. It is left out if it has not changed.
	Report json.RawMessage `json:"report,omitempty"`
	// Recollection goes once to a leader that has no map.
	Recollection *view.Recollection `json:"recollection,omitempty"`
	// Traffic comes about once a second.
	Traffic *Traffic `json:"traffic,omitempty"`
	// CPUSeconds is what the process has used since it started.
	CPUSeconds float64 `json:"cpu,omitempty"`
	// Question stands for every call of ConfirmMajority up to this number. A
	// message that has one has nothing else.
	Question uint64 `json:"question,omitempty"`
}

// fromManager is every message in the other direction.
type fromManager struct {
	Term      uint64  `json:"term,omitempty"` // the term in which the sender leads, or 0
	Update    *update `json:"update,omitempty"`
	Confirmed uint64  `json:"confirmed,omitempty"` // a question, answered yes
	Denied    uint64  `json:"denied,omitempty"`    // a question, answered no
	Refusal   *Error  `json:"refusal,omitempty"`   // ends the stream
	Intro     *intro  `json:"intro,omitempty"`     // in the first message, and when it changes
}

// intro is what a manager says of itself and its peers.
type intro struct {
	Process uint64   `json:"process"`         // drawn at random, to tell two addresses of one manager
	Blank   bool     `json:"blank,omitempty"` // it has no map
	Moved   []string `json:"moved,omitempty"` // the addresses of managers that replaced others
}

// Code says what kind of Error a manager answered with.
type Code string

const (
	WrongVersion Code = "wrong-version"
	WrongCluster Code = "wrong-cluster"
	NameTaken    Code = "name-taken"
	Invalid      Code = "invalid"     // the request will never succeed as it is
	Unavailable  Code = "unavailable" // ask another manager, or ask again later
)

// Error is a manager's refusal.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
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

// Handle serves one call of the admin API.
func Handle[Request, Reply any](call func(context.Context, Request) (Reply, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !checkVersion(w, r) {
			return
		}
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessage)).Decode(&request); err != nil {
			writeError(w, Errorf(Invalid, "malformed request: %v", err))
			return
		}
		reply, err := call(r.Context(), request)
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(reply)
	}
}

func checkVersion(w http.ResponseWriter, r *http.Request) bool {
	theirs := r.Header.Get(versionHeader)
	if theirs == strconv.Itoa(ProtocolVersion) {
		return true
	}
	writeError(w, Errorf(WrongVersion, "the manager speaks control protocol %d and the caller speaks %q; run the same release on both",
		ProtocolVersion, theirs))
	return false
}

func writeError(w http.ResponseWriter, err error) {
	status := http.StatusBadRequest
	if CodeOf(err) == Unavailable {
		status = http.StatusServiceUnavailable
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(Error{Code: CodeOf(err), Message: err.Error()})
}

func newRequest(ctx context.Context, addr, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+addr+path, body)
	if err != nil {
		return nil, Errorf(Invalid, "%q is not a manager's HOST:PORT", addr)
	}
	request.Header.Set(versionHeader, strconv.Itoa(ProtocolVersion))
	return request, nil
}

func readError(response *http.Response) error {
	refusal := new(Error)
	if json.NewDecoder(io.LimitReader(response.Body, maxMessage)).Decode(refusal) != nil || refusal.Code == "" {
		return fmt.Errorf("it answered %q, so it is not a manager's first port, or it uses TLS and needs other --certs", response.Status)
	}
	return refusal
}

// stream carries one JSON value a line. One goroutine may send while another receives.
type stream struct {
	net.Conn
	lines *bufio.Scanner
}

func newStream(conn net.Conn, reader io.Reader) *stream {
	lines := bufio.NewScanner(reader)
	lines.Buffer(nil, maxMessage)
	return &stream{Conn: conn, lines: lines}
}

func (s *stream) send(message any) error { return s.sendLine(encodeLine(message)) }

func (s *stream) sendLine(line []byte) error {
	s.SetWriteDeadline(time.Now().Add(silenceLimit))
	_, err := s.Write(line)
	return err
}

func (s *stream) receive(message any, patience time.Duration) error {
	s.SetReadDeadline(time.Now().Add(patience))
	if s.lines.Scan() {
		return json.Unmarshal(s.lines.Bytes(), message)
	}
	if err := s.lines.Err(); err != nil {
		return err
	}
	return io.EOF
}

func encodeLine(message any) []byte {
	line, err := json.Marshal(message)
	if err != nil {
		panic(err) // Our bug: every message is plain data.
	}
	return append(line, '\n')
}

// signal wakes one goroutine. Wake-ups that it has not yet seen merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) wake() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
