package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
)

func TestOnlyACallerWhoWaitsIsServedAtOnce(t *testing.T) {
	every := func(n, i int) bool { return i%n == n-1 }
	type batch struct {
		requests   int
		overlapped bool
	}
	var p patience // One connection has all these clients in turn.
	for _, client := range []struct {
		name    string
		batch   func(i int) batch
		patient bool
	}{
		{"one caller", func(int) batch { return batch{1, false} }, false},
		{"one that seldom sends ahead", func(i int) batch { return batch{1, every(100, i)} }, false},
		{"callers that often do", func(i int) batch { return batch{1, every(10, i)} }, true},
		{"callers that always do", func(int) batch { return batch{1, true} }, true},
		{"one that seldom does, after them", func(i int) batch { return batch{1, every(100, i)} }, false},
		{"a job's pipelines", func(int) batch { return batch{100, false} }, false},
		{"many callers that only read", func(i int) batch { return batch{100 + i%7, false} }, true},
		{"one caller's short pipelines", func(i int) batch { return batch{1 + i%5, false} }, false},
	} {
		for i := range 2000 {
			b := client.batch(i)
			patient := p.note(b.overlapped)
			p.size = b.requests
			if i >= 1000 && patient != client.patient {
				t.Fatalf("%s: after %d batches, patient is %t", client.name, i, patient)
			}
		}
	}
}

// forceBeat gives the loop the schedule of a node that has just had some busy seconds, or else a quiet one's.
// The time of day is then far from any trial.
func forceBeat(l *Loop, on bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readClock()
	l.dayAtEpoch = time.Hour + 200*time.Millisecond - l.now
	l.pace = pace.NewSchedule(0)
	for ago := 3 * time.Second; on && ago >= 0; ago -= 10 * time.Millisecond {
		l.pace.Beat(l.dayAtEpoch + l.now - ago)
		l.pace.NoteRequests(1000)
	}
}

// A connection moves between the two kinds while the beat comes and goes. Neither its input nor a wake may be stranded.
func TestNothingIsStrandedBetweenBeats(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 + spareCores))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	l := New()
	defer l.Close()
	task, ended, input, held := l.NewTask(), make(chan struct{}), make([]byte, 1), make(chan byte, 1)
	server = task.Attach(server)
	task.Start(func() {
		select {
		case b := <-held:
			server.Write([]byte{b})
		default:
		}
		n, err := server.Read(input)
		for ; n > 0; n, err = server.Read(input) {
			task.setPatient(input[0]%3 != 0)
			go func(b byte) {
				held <- b
				task.Wake()
			}(input[0])
		}
		if err != ErrWouldBlock {
			server.Close()
			task.End()
			close(ended)
		}
	})
	for i := range 600 {
		echoed, onBeat := []byte{byte(i)}, i/7%4 != 0
		forceBeat(l, onBeat)
		client.Write(echoed)
		err := os.ErrDeadlineExceeded
		for end := time.Now().Add(time.Minute); errors.Is(err, os.ErrDeadlineExceeded) && time.Now().Before(end); {
			client.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
			_, err = io.ReadFull(client, echoed)
			forceBeat(l, onBeat) // A beat with so few requests would end, and that would free what it had stranded.
		}
		if err != nil || echoed[0] != byte(i) {
			t.Fatalf("exchange %d gave %v: %v", i, echoed, err)
		}
	}
	client.Close()
	<-ended
}
