package server

import (
	"context"
	"crypto/tls"
	"io"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesThatHaveBegunGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all, order := &handshakes{free: 1}, make(chan string, 4)
		all.take(false)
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
		if !slices.Equal(got, []string{"begun", "begun later", "fresh"}) || len(order) > 0 || all.free != 1 {
			t.Errorf("the turns went to %q and %d more, and %d are free", got, len(order), all.free)
		}
	})
}

func TestHandshakesLeaveHalfOfASoleCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := handshake{among: &handshakes{free: 1, soleCore: true}}, time.Now()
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
