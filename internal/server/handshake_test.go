package server

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func oneWorker() int { return 1 }

func TestHandshakesThatHaveBegunGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, order := &handshakes{cores: 2, workers: oneWorker}, make(chan string, 4)
		all.take(&all.begun, nil)
		for _, name := range []string{"fresh", "begun", "left", "begun later"} {
			go func() {
				h := handshake{among: all, begun: name[0] == 'b'}
				defer h.endTurn()
				if h.beginTurn(context.Background(), func() bool { return name != "fresh" }) != io.EOF {
					order <- name
				}
			}()
			synctest.Wait()
		}
		if len(order) > 0 {
			t.Fatalf("%s did not wait for its turn", <-order)
		}
		all.pass(0)
		synctest.Wait()
		got := []string{<-order, <-order, <-order}
		if !slices.Equal(got, []string{"begun", "begun later", "fresh"}) || len(order) > 0 || all.taken != 0 {
			t.Errorf("the turns went to %q and %d more, and %d are still taken", got, len(order), all.taken)
		}
	})
}

// Three times as many clients come as can be served, and each gives up after a while.
func TestHandshakesAreNotSpentOnClientsAboutToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd, gap, work, patience = 3000, time.Millisecond, 3 * time.Millisecond, 100 * time.Millisecond
		all := &handshakes{cores: 2, workers: oneWorker}
		var gotIn, lingered atomic.Int64
		var clients sync.WaitGroup
		for range crowd {
			clients.Go(func() {
				h, came := handshake{among: all}, time.Now()
				defer h.endTurn()
				left := func() bool { return time.Since(came) >= patience }
				if h.beginTurn(context.Background(), left) == nil {
					if time.Sleep(work); !left() {
						gotIn.Add(1)
					}
				}
				if time.Since(came) > 2*patience {
					lingered.Add(1)
				}
			})
			time.Sleep(gap)
		}
		clients.Wait()
		if could := int64(crowd * gap / work); gotIn.Load() < could || lingered.Load() > 0 {
			t.Errorf("%d got in where %d could, and %d were kept long after they had left", gotIn.Load(), could, lingered.Load())
		}
	})
}

func TestHandshakesGetHalfOfTheCoresThatTheLoopLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := 1
		all := &handshakes{cores: 9, workers: func() int { return workers }}
		var given atomic.Int64
		for range 6 {
			go func() {
				all.take(&all.begun, nil)
				given.Add(1)
			}()
		}
		want := func(turns int64) {
			t.Helper()
			if synctest.Wait(); given.Load() != turns {
				t.Errorf("%d turns have been given, want %d", given.Load(), turns)
			}
		}
		want(4)
		workers = 9
		for range 4 {
			all.pass(0)
		}
		want(5)
		all.pass(0)
		want(6)
	})
}

func TestHandshakesLeaveHalfOfASoleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := handshake{among: &handshakes{cores: 1, workers: oneWorker}}, time.Now()
		for range 8 {
			h.beginTurn(context.Background(), func() bool { return false })
			time.Sleep(shortestPause / 4)
			h.endTurn()
		}
		if took := time.Since(began); took != 4*shortestPause {
			t.Errorf("turns of %v in all took %v", 2*shortestPause, took)
		}
	})
}

func TestACrowdGetsInPastSilentClients(t *testing.T) {
	const silent, crowd = 40, 60
	issuer := httptest.NewTLSServer(nil) // only for its certificate
	issuer.Close()
	c := newCluster(t, Options{TLS: &tls.Config{Certificates: issuer.TLS.Certificates}})
	for range silent {
		socket := c.dial("a")
		defer socket.Close()
		socket.Write([]byte{22, 3, 1}) // the start of a record
	}
	var clients sync.WaitGroup
	for i := range crowd {
		config := &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12 + uint16(i%2)}
		client := newClient(t, tls.Client(c.dial("a"), config))
		clients.Go(func() { client.send("PING").want("+PONG") })
	}
	clients.Wait()
}

// leaver sends its hello, and does not wait for the answer.
type leaver struct{ net.Conn }

func (leaver) Read([]byte) (int, error) { return 0, io.EOF }

func TestNoHandshakeIsComputedForAClientThatHasLeft(t *testing.T) {
	var hellos atomic.Int64
	c := newCluster(t, Options{TLS: &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		hellos.Add(1)
		return nil, nil
	}}})
	s := c.nodes["a"].server
	s.handshakes.cores = 2 // so that there is one turn
	socket := c.dial("a")
	var served *conn
	for ; served == nil; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		for only := range s.conns {
			served = only
		}
		s.mu.Unlock()
	}
	s.handshakes.take(&s.handshakes.begun, nil)
	// With this curve alone, the hello is short enough to come whole in the first read.
	tls.Client(leaver{socket}, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
	socket.Close()
	for !served.task.InputEnded() {
		time.Sleep(time.Millisecond)
	}
	s.handshakes.pass(0)
	if <-served.closed; hellos.Load() > 0 {
		t.Error("its hello was worked on")
	}
}
