package resp

import (
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

func TestOutputBufferTakesWhatTheSocketCannot(t *testing.T) {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	budget := NewBudget(slog.Default())
	out := NewOutputBuffer(socket, budget, func() {})
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	for chunk := range slices.Chunk(sent, 100_000) {
		if _, err := out.Write(chunk); err != nil {
			t.Fatal(err)
		}
	}
	if budget.Unread.Used.Load() == 0 {
		t.Fatal("the socket took everything, so the output buffer was not tested")
	}
	go func() {
		out.Drain()
		out.Close()
	}()
	if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, sent) || budget.Unread.Used.Load() != 0 {
		t.Fatalf("got %d of %d bytes, with %d still held: %v", len(got), len(sent), budget.Unread.Used.Load(), err)
	}
}

// A connection that has stopped at a full buffer may ask again as it flushes, and then go to sleep whatever the answer.
func TestAFullOutputBufferWakesItsOwnerThoughOthersMadeTheRoom(t *testing.T) {
	client, socket := net.Pipe()
	defer client.Close()
	budget := NewBudget(slog.Default())
	var woken atomic.Bool
	out := NewOutputBuffer(socket, budget, func() { woken.Store(true) })
	budget.Unread.Used.Add(1 << 30)
	if out.Write([]byte("a piece")); !out.Full() {
		t.Fatal("it is not full, with no memory to spare")
	}
	budget.Unread.Used.Add(-1 << 30)
	if out.Write([]byte("one more")); out.Full() {
		t.Fatal("it is still full")
	}
	go io.Copy(io.Discard, client)
	if err := out.Drain(); err != nil || !woken.Load() {
		t.Fatalf("the client has read everything, and nobody was woken: %v", err)
	}
}
