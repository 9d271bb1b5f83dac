package wire

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/tallow-arcade/picket/internal/lab/workload"
	"github.com/tallow-arcade/picket/internal/net/near"
)

var (
	errGarbled    = errors.New("the reply is not what the command returns")
	errFailedOver = errors.New("the node is silent, and its chains have gone on without it")
)

// A decoder reads RESP2 replies in place. Its first error sticks, and all reads
// after it return zeros, so a reply is decoded in straight lines and checked once.
type decoder struct {
	conn    net.Conn
	timeout time.Duration
	// failedOver, if set, is asked while a reply is overdue, and ends the wait for it.
	failedOver func() bool
	bulkOK     bool // Kvrocks sends a function's OK as a bulk string.

	buffer  []byte
	unread  []byte // within buffer
	filled  bool   // the last read filled the buffer
	err     error
	decoded workload.Reply
}

// reply reads the reply to an operation, which lasts until the next call, or else the server's error.
func (d *decoder) reply(kind workload.Kind) (_ *workload.Reply, refusal string) {
	r := &d.decoded
	*r = workload.Reply{Holdings: r.Holdings[:0]}
	if d.need(1) && d.unread[0] == '-' {
		text := d.line()
		if r.Declined = kind.IsWrite() && bytes.HasPrefix(text, []byte("-REFUSED")); r.Declined || d.err != nil {
			return r, ""
		}
		return r, string(text[1:])
	}
	switch kind {
	case workload.ReadWallet:
		r.Balance = d.numberOr(-1)
	case workload.ReadEntitlement:
		r.Entitled = d.integer() == 1
	case workload.ReadItem:
		r.Count = d.numberOr(0)
	case workload.ReadSave:
		r.Save = d.bulk()
	case workload.ReadInventory:
		for n := d.header('*'); n > 0 && d.err == nil; n -= 2 {
			r.Holdings = append(r.Holdings, workload.Holding{Number: d.numbered(itemName), Count: d.numberOr(0)})
		}
	case workload.ReadEntitlements:
		for n := d.header('*'); n > 0 && d.err == nil; n-- {
			r.Holdings = append(r.Holdings, workload.Holding{Number: d.numbered(entitlementName), Count: 1})
		}
	case workload.Purchase:
		d.steps(4).ok()
		r.Balance, r.Count, r.Entitled = d.integer(), d.integer(), d.integer() == 1
	case workload.Credit:
		r.Balance = d.steps(1).integer()
	case workload.WriteSave:
		d.steps(1).ok()
	case workload.Enrol:
		d.steps(3).ok().ok().integer()
	case workload.Stock:
		d.steps(1).integer()
	}
	return r, ""
}

func (d *decoder) steps(want int64) *decoder {
	if got := d.header('*'); got != want {
		d.garbled("%d steps' replies in place of %d", got, want)
	}
	return d
}

func (d *decoder) ok() *decoder {
	text, want := d.line(), "+OK"
	if d.bulkOK && string(text) == "$2" {
		text, want = d.line(), "OK"
	}
	if string(text) != want {
		d.garbled("%.40q in place of OK", text)
	}
	return d
}

func (d *decoder) integer() int64 { return d.header(':') }

// numberOr reads a string that holds a number, or nil.
func (d *decoder) numberOr(absent int64) int64 {
	if text := d.bulk(); text != nil {
		return d.parse(text)
	}
	return absent
}

func (d *decoder) numbered(name string) int {
	text := d.bulk()
	if len(text) < len(name) || string(text[:len(name)]) != name {
		d.garbled("%.40q in place of %s...", text, name)
		return 0
	}
	return int(d.parse(text[len(name):]))
}

func (d *decoder) bulk() []byte {
	// Inventories are most of what there is to parse, and all their strings are this short.
	if u := d.unread; len(u) >= 16 && u[0] == '$' && u[1]-'0' <= 9 && u[2] == '\r' {
		end := 4 + int(u[1]-'0')
		d.unread = u[end+2:]
		return u[4:end]
	}
	const longest = 16 << 20
	n := int(d.header('$'))
	if n > longest {
		d.garbled("a string of %d bytes", n)
	}
	if n < 0 || !d.need(n+2) {
		return nil
	}
	text := d.unread[:n]
	d.unread = d.unread[n+2:]
	return text
}

func (d *decoder) header(kind byte) int64 {
	text := d.line()
	if len(text) == 0 || text[0] != kind {
		d.garbled("%.40q in place of %c", text, kind)
		return 0
	}
	return d.parse(text[1:])
}

func (d *decoder) parse(text []byte) (n int64) {
	digits, sign := text, int64(1)
	if len(text) > 0 && text[0] == '-' {
		digits, sign = text[1:], -1
	}
	valid := len(digits) > 0 && len(digits) < 19
	for _, c := range digits {
		n, valid = 10*n+int64(c-'0'), valid && c-'0' <= 9
	}
	if !valid {
		d.garbled("%.40q in place of a number", text)
		return 0
	}
	return sign * n
}

func (d *decoder) line() []byte {
	const longest = 64 << 10
	for {
		end := bytes.IndexByte(d.unread, '\n')
		if end > 1 {
			text := d.unread[:end-1]
			d.unread = d.unread[end+1:]
			return text
		}
		if end >= 0 || len(d.unread) > longest {
			d.garbled("a line that is empty or has no end")
		}
		if !d.need(len(d.unread) + 1) {
			return nil
		}
	}
}

// need reads until n bytes are unread. The buffer starts small and grows with
// the traffic, because there may be thousands of connections.
func (d *decoder) need(n int) bool {
	const smallest, ample = 4 << 10, 256 << 10
	for len(d.unread) < n && d.err == nil {
		if n > len(d.buffer) || d.filled && len(d.buffer) < ample {
			d.buffer = make([]byte, max(n, 2*len(d.buffer), smallest))
		}
		kept := copy(d.buffer, d.unread)
		read, err := d.read(d.buffer[kept:])
		d.unread, d.filled = d.buffer[:kept+read], kept+read == len(d.buffer)
		if read == 0 && err != nil {
			d.err, d.unread = err, nil
		}
	}
	return d.err == nil
}

// read waits for input until the timeout, or until the node's chains have failed over.
func (d *decoder) read(p []byte) (int, error) {
	began := time.Now()
	for patience := near.Overdue; ; patience += near.RecheckEvery {
		d.conn.SetReadDeadline(began.Add(min(patience, d.timeout)))
		n, err := d.conn.Read(p)
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || patience >= d.timeout {
			return n, err
		}
		if d.failedOver != nil && d.failedOver() {
			return 0, errFailedOver
		}
	}
}

func (d *decoder) garbled(format string, args ...any) {
	if d.err == nil {
		d.err, d.unread = fmt.Errorf("%w: %s", errGarbled, fmt.Sprintf(format, args...)), nil
	}
}

// tree is any reply, for the commands that are rare.
type tree struct {
	text     string
	number   int64
	elements []tree
}

func (d *decoder) tree(depth int) (t tree, err error) {
	const deepest = 8
	if depth > deepest {
		d.garbled("arrays nested too deeply")
	}
	if !d.need(1) {
		return t, d.err
	}
	switch d.unread[0] {
	case '-':
		if text := d.line(); d.err == nil {
			return t, errors.New(string(text[1:]))
		}
	case '+':
		d.line()
	case '$':
		t.text = string(d.bulk())
	case ':':
		t.number = d.integer()
	default:
		for range d.header('*') {
			element, err := d.tree(depth + 1)
			if err != nil {
				return t, err
			}
			t.elements = append(t.elements, element)
		}
	}
	return t, d.err
}
