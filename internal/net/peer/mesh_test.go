package peer

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
)

// echo is a Network on which a mesh reaches only itself.
type echo struct {
	transport.Network
	mesh *Mesh
}

func (e *echo) Dial(context.Context, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		transport.ReadGreeting(far)
		from, _ := e.mesh.ReadHello(far)
		for receiver := e.mesh.NewReceiver(from); receiver.Receive(far) == nil; {
		}
	}()
	return near, nil
}

func TestLeaseMessagesDoNotWaitBehindEntries(t *testing.T) {
	network, asked := new(echo), make(chan struct{})
	network.mesh = NewMesh(t.Context(), Options{
		Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
		Lookup: func(string) string { return "n1:7000" },
		Now:    func() chain.Time { return 0 },
		Deliver: func(_ chain.Time, _ string, m *chain.Message) {
			if m.Kind == chain.Ask {
				close(asked)
			}
			<-t.Context().Done() // The receiver is stuck on this message.
		},
	})
	network.mesh.Send("n1", &chain.Message{Kind: chain.Append})
	network.mesh.Send("n1", &chain.Message{Kind: chain.Ask})
	network.mesh.Flush()
	select {
	case <-asked:
	case <-time.After(time.Minute):
		t.Fatal("the request for a promise never arrived")
	}
}

func TestAReceiverTellsDataFromLeases(t *testing.T) {
	mesh := NewMesh(t.Context(), Options{Now: func() chain.Time { return 0 }, Deliver: func(chain.Time, string, *chain.Message) {}})
	for kind, data := range map[chain.Kind]bool{chain.Ask: false, chain.Grant: false, chain.News: true, chain.Append: true} {
		receiver, frame := mesh.NewReceiver("n1"), new(encoder).appendFrame(nil, &chain.Message{Kind: kind})
		if receiver.Receive(bytes.NewReader(frame[:frameHeader])); receiver.CarriesData() {
			t.Errorf("kind %d: it decided before it had a whole message", kind)
		}
		if receiver.Receive(bytes.NewReader(frame[frameHeader:])); receiver.CarriesData() != data {
			t.Errorf("kind %d: it carries data is not %t", kind, data)
		}
	}
}

// dying is a Network whose one other node dies once it has been sent a message.
type dying struct {
	transport.Network
	dead atomic.Bool
}

func (d *dying) Dial(context.Context, string) (net.Conn, error) {
	if d.dead.Swap(true) {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	go func() {
		transport.ReadGreeting(far)
		ReadJSON(far, new(hello))
		far.Read(make([]byte, 1<<10))
		far.Close()
	}()
	return near, nil
}

func TestDeathIsNoticedWithoutAnotherMessage(t *testing.T) {
	refused := make(chan struct{})
	mesh := NewMesh(t.Context(), Options{
		Network: new(dying), Logger: slog.New(slog.DiscardHandler),
		Lookup:  func(string) string { return "n2:7000" },
		Refused: func(string) { close(refused) },
	})
	mesh.Send("n2", &chain.Message{Kind: chain.Ask})
	mesh.Flush()
	select {
	case <-refused:
	case <-time.After(time.Minute):
		t.Fatal("nobody was told")
	}
}

func TestOnlyTheFlowOfWritesIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, arrivals := new(echo), make(chan chain.Kind, 16)
		mesh := NewMesh(t.Context(), Options{
			Network: network, Logger: slog.New(slog.DiscardHandler), Self: view.NodeInfo{Name: "n1"},
			Lookup:  func(string) string { return "n1:7000" },
			Now:     func() chain.Time { return 0 },
			Deliver: func(_ chain.Time, _ string, m *chain.Message) { arrivals <- m.Kind },
		})
		network.mesh = mesh
		send := func(kinds ...chain.Kind) {
			for _, kind := range kinds {
				mesh.Send("n1", &chain.Message{Kind: kind})
			}
			mesh.Flush()
		}
		expect := func(when string, want ...chain.Kind) {
			t.Helper()
			var got []chain.Kind
			for synctest.Wait(); len(arrivals) > 0; {
				got = append(got, <-arrivals)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s, kinds %v arrived; want %v", when, got, want)
			}
		}

		send(chain.Append)
		expect("with no hold", chain.Append)
		mesh.SetPace(ByRound)
		send(chain.Append, chain.Mark, chain.Ask)
		expect("during a hold", chain.Ask)
		send(chain.Question)
		expect("with a question", chain.Append, chain.Mark, chain.Question)
		send(chain.Commit)
		expect("with a commit", chain.Commit)
		send(chain.Mark)
		mesh.FlushAll()
		expect("as all was flushed", chain.Mark)
		send(chain.Append)
		mesh.SetPace(AtOnce)
		expect("as the hold ended", chain.Append)

		for _, pace := range []Pace{AtOnce, ByRound} {
			for _, kind := range []chain.Kind{chain.Append, chain.Question} {
				mesh.SetPace(pace)
				synctest.Wait()
				mesh.Send("n1", &chain.Message{Kind: kind})
				if want := pace == AtOnce || kind == chain.Question; mesh.FlushLater() != want {
					t.Errorf("with kind %d queued and pace %d, a flush is due is not %v", kind, pace, want)
				}
			}
		}
	})
}
