package eventloop

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/sys/pace"
)

func TestOnlyAConnectionOfFewWritesAndNothingElseWaitsForTheRound(t *testing.T) {
	l := new(Loop)
	task := l.NewTask()
	task.waitsForBeat = true
	for _, run := range []struct {
		name             string
		times            int
		requests, writes int
		waits            bool
	}{
		{"its first writes", 10, 2, 2, false},
		{"many more", writesInARow, 2, 2, true},
		{"a run for replies alone", 1, 0, 0, true},
		{"one read among them", 1, 3, 2, false},
		{"writes again", writesInARow, 1, 1, true},
		{"a large batch", 1, mostAtOnce + 1, mostAtOnce + 1, false},
	} {
		for range run.times {
			for range run.writes {
				task.NoteWrite()
			}
			task.writing.endRun(run.requests)
		}
		if waits := l.putOff(task); waits != run.waits {
			t.Errorf("after %s, waiting is %t", run.name, waits)
		}
	}
	if len(l.writers) != 1 {
		t.Errorf("it is listed %d times", len(l.writers))
	}
}

// forceRounds is forceBeat for a node that also works in rounds, or not.
func forceRounds(l *Loop, onBeat, inRounds bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readClock()
	l.dayAtEpoch = time.Hour + 200*time.Millisecond - l.now
	l.pace = pace.NewSchedule(5 * time.Millisecond)
	for ago := 3 * time.Second; ago >= 0; ago -= 10 * time.Millisecond {
		now := l.dayAtEpoch + l.now - ago
		l.pace.Beat(now)
		l.pace.Exchange(now, false)
		if onBeat {
			l.pace.NoteRequests(1000)
		}
		if inRounds {
			l.pace.NoteWrites(now, 100)
		}
	}
	l.interrupt()
}

func TestAWriterIsNotStrandedWhenTheBeatOrTheRoundsEnd(t *testing.T) {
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
	l.KeepRounds(5*time.Millisecond, func() {}, func(bool) {})
	task, ended, input := l.NewTask(), make(chan struct{}), make([]byte, 1)
	server = task.Attach(server)
	task.Start(func() {
		task.setPatient(true)
		n, err := server.Read(input)
		for ; n > 0; n, err = server.Read(input) {
			task.NoteRequest()
			task.NoteWrite()
			server.Write(input)
		}
		if err != ErrWouldBlock {
			server.Close()
			task.End()
			close(ended)
		}
	})
	for i := range writesInARow + 150 {
		echoed, onBeat, inRounds := []byte{byte(i)}, i%3 != 0, i%3 != 1
		forceRounds(l, i >= writesInARow, i >= writesInARow)
		client.Write(echoed)
		if i >= writesInARow {
			time.Sleep(time.Duration(i%5) * pace.LongestBeat)
			forceRounds(l, onBeat, inRounds)
		}
		client.SetReadDeadline(time.Now().Add(time.Minute))
		if _, err := io.ReadFull(client, echoed); err != nil || echoed[0] != byte(i) {
			t.Fatalf("exchange %d gave %v: %v", i, echoed, err)
		}
	}
	client.Close()
	<-ended
}
