package command

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// fatal is what testing.T and rapid.T share.
type fatal interface {
	Helper()
	Fatalf(format string, args ...any)
}

// db runs commands on one chain's state as the server does, through one reused Request.
type db struct {
	library oneLibrary

	t        fatal
	state    *kv.Memory
	now      kv.Timestamp
	overdue  bool
	doubt    kv.Doubt
	chain    view.ChainID
	chains   int
	format   format.Level
	view     view.Number
	last     view.Seq // the newest entry
	watches  kv.Watches
	protocol Protocol
	request  Request
	effects  kv.Batch // of the latest command
}

func newDB(t fatal) *db {
	return &db{t: t, state: kv.NewMemory(), now: kv.Timestamp(time.Now().UnixMilli()), chains: 1, format: format.Known.Newest, protocol: RESP2}
}

func toArgs(words ...string) (args [][]byte) {
	for _, word := range words {
		args = append(args, []byte(word))
	}
	return args
}

func (d *db) do(words ...string) reply {
	d.t.Helper()
	const earlier = "+a pipelined reply\r\n"
	out, found := bytes.CutPrefix(d.append([]byte(earlier), toArgs(words...)), []byte(earlier))
	in := bufio.NewReader(bytes.NewReader(out))
	r, err := readReply(in)
	if _, end := in.Peek(1); !found || err != nil || end == nil {
		d.t.Fatalf("%.100q: not exactly one reply (%v): %.200q", words, err, out)
	}
	return r
}

func (d *db) append(out []byte, args [][]byte) []byte {
	d.effects = nil
	switch {
	case Is(args[0], "dbsize"):
		return AppendInt(out, Size(d.state))
	case Is(args[0], "scan"):
		scan, err := ParseScan(args)
		if err != nil {
			return AppendError(out, err.Error())
		}
		names, next := scan.Page(d.state)
		return AppendScan(out, next, names)
	}
	err := d.request.Parse(args)
	if err == nil && d.request.Unbound() {
		if args, err = Bind(args, d.library); err == nil {
			err = d.request.Parse(args)
		}
	}
	if err != nil {
		return AppendError(out, err.Error())
	}
	turn := kv.Turn{Position: view.Position{View: d.view, Seq: d.last + 1}, Time: d.now, Doubt: d.doubt, Overdue: d.overdue, Chain: d.chain, Chains: d.chains, Format: d.format, Watches: &d.watches}
	d.effects, out = d.request.Execute(d.state, turn, d.protocol, out)
	if d.state.Apply(d.effects); len(d.effects) > 0 {
		d.last++
		d.watches.Note(kv.Entry{Position: turn.Position, Effects: d.effects})
	}
	return out
}

// checkCounts fails unless every stored count agrees with what is there.
func (d *db) checkCounts() {
	d.t.Helper()
	d.checkDeadlines()
	if !ValidRows(d.state.Dump()) || !ValidRows(d.effects) {
		d.t.Fatalf("a restore would refuse the state, or the last entry")
	}
	var keys int64
	d.state.Keys([]byte{kv.SpaceData}, func(key []byte) bool {
		keys++
		h, members := parseHeader(d.state.Get(key, nil)), 0
		d.state.Fields(key, []byte{fieldDeadline + 1}, func(field, _ []byte) bool {
			if isIndex(field) && h.keyType == typeSorted {
				return true
			}
			if members++; keyType(field[0]) != h.keyType {
				d.t.Fatalf("%s %q has the field %q", h.keyType, key, field)
			}
			return true
		})
		if h.keyType != typeString && (members == 0 && h.keyType != typeStream || members != h.count()) {
			d.t.Fatalf("%q counts %d members and has %d", key, h.count(), members)
		}
		if h.keyType == typeSorted {
			d.checkRanking(key)
		}
		return true
	})
	if size := Size(d.state); size != keys {
		d.t.Fatalf("the chain counts %d keys and has %d", size, keys)
	}
}

// reply is a decoded RESP reply.
type reply struct {
	marker byte
	text   string
	items  []reply
}

func readReply(in *bufio.Reader) (reply, error) {
	line, err := in.ReadString('\n')
	if err != nil || len(line) < 3 || !strings.HasSuffix(line, "\r\n") {
		return reply{}, fmt.Errorf("bad line %q: %v", line, err)
	}
	r := reply{marker: line[0], text: line[1 : len(line)-2]}
	n, _ := strconv.Atoi(r.text)
	switch r.marker {
	case '$':
		if n < 0 {
			return reply{marker: '_', text: "$-1"}, nil
		}
		body := make([]byte, n+2)
		_, err = io.ReadFull(in, body)
		r.text = string(body[:n])
	case '*', '~', '%':
		if n < 0 {
			return reply{marker: '_', text: "*-1"}, nil
		} else if r.marker == '%' {
			n *= 2
		}
		r.items = make([]reply, n)
		for i := 0; i < n && err == nil; i++ {
			r.items[i], err = readReply(in)
		}
	}
	return r, err
}

func (r reply) String() string {
	switch r.marker {
	case '$':
		return strconv.Quote(r.text)
	case '*', '~', '%':
		return fmt.Sprintf("%c%v", r.marker, r.items)
	case '_':
		return "nil(" + r.text + ")"
	default:
		return string(r.marker) + r.text
	}
}

func (r reply) failed() bool { return r.marker == '-' }

// txnOf builds a TXN on the slot of {t}.
func txnOf(id string, steps ...[]string) []string {
	words := []string{"TXN", "{t}", id}
	for _, step := range steps {
		words = append(append(words, strconv.Itoa(len(step))), step...)
	}
	return words
}
