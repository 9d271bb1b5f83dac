package eventloop

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

// shareOnBeat runs a cadence for a minute, for clients that send so many requests in a window with the beat and without.
func shareOnBeat(c *cadence, with, without int) float64 {
	const windows = 60 * windowsInCycle
	onBeat := 0
	for range windows {
		c.advance(time.Duration(c.window+1) * cadenceWindow)
		if c.requests = without; c.on {
			c.requests = with
			onBeat++
		}
	}
	return float64(onBeat) / windows
}

func TestTheBeatIsKeptOnlyWhileItSlowsNobody(t *testing.T) {
	var c cadence
	for _, load := range []struct {
		name          string
		with, without int
		least, most   float64
	}{
		{"independent players", 3000, 3000, 0.95, 1},
		{"a few callers that wait", 2500, 3000, 0, 0.05},
		{"players again", 2950, 3000, 0.95, 1},
		{"one caller that waits", 25, 500, 0, 0.05},
		{"little traffic", 100, 100, 0, 0.001},
	} {
		if share := shareOnBeat(&c, load.with, load.without); share < load.least || share > load.most {
			t.Errorf("%s: the beat was kept for %.3f of the time", load.name, share)
		}
	}
}

func TestAClientIsPatientOnlyWhileItKeepsSendingAhead(t *testing.T) {
	var p patience
	for _, client := range []struct {
		overlapsEvery int
		patient       bool
	}{{1 << 30, false}, {100, false}, {10, true}, {1, true}, {100, false}} {
		for i := range 2000 {
			if patient := p.note(i%client.overlapsEvery == client.overlapsEvery-1); i >= 1000 && patient != client.patient {
				t.Fatalf("%+v: after %d batches, patient is %t", client, i, patient)
			}
		}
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
		l.mu.Lock()
		l.cadence = cadence{on: i/7%4 != 0, window: 1 << 62}
		l.mu.Unlock()
		echoed := []byte{byte(i)}
		client.SetDeadline(time.Now().Add(time.Minute))
		client.Write(echoed)
		if _, err := io.ReadFull(client, echoed); err != nil || echoed[0] != byte(i) {
			t.Fatalf("exchange %d gave %v: %v", i, echoed, err)
		}
	}
	client.Close()
	<-ended
}
