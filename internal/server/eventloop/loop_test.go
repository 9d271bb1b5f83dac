package eventloop

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStalledTaskHoldsUpOthersOnlyBriefly(t *testing.T) {
	for detaches, longest := range map[bool]time.Duration{true: 0, false: 2 * stallAfter} {
		synctest.Test(t, func(t *testing.T) {
			l, began, ran := New(), time.Now(), make(chan struct{})
			defer l.Close()
			slow := l.NewTask()
			slow.Start(func() {
				if detaches {
					slow.Detach()
				}
				time.Sleep(time.Second)
			})
			l.NewTask().Start(func() { close(ran) })
			if <-ran; time.Since(began) > longest {
				t.Errorf("behind a task that detaches (%t), another waited for %v", detaches, time.Since(began))
			}
			time.Sleep(2 * time.Second)
		})
	}
}

func TestBusyTasksGetAWorkerForEachCoreAndNoMore(t *testing.T) {
	const cores = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	for _, tasks := range []int{1, 2 * cores} {
		synctest.Test(t, func(t *testing.T) {
			l, end := New(), time.Now().Add(time.Second)
			defer l.Close()
			var working atomic.Int32
			for range tasks {
				task := l.NewTask()
				task.Start(func() {
					working.Add(1)
					defer working.Add(-1)
					if time.Sleep(timeSlice); time.Now().Before(end) {
						task.Wake()
					}
				})
			}
			time.Sleep(time.Second/2 + timeSlice/2)
			if n := int(working.Load()); n != min(tasks, cores) {
				t.Errorf("%d of %d tasks run", n, tasks)
			}
			time.Sleep(time.Second)
		})
	}
}

// The leader waits for the sockets and the bell together, and helpers poll both. It must still hear every ring.
func TestNoWakeIsLostToAHelpersPoll(t *testing.T) {
	l := New()
	defer l.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	task, ran := l.NewTask(), make(chan struct{}, 1)
	defer task.Attach(conn).Close()
	defer task.End()
	for range 1000 {
		l.mu.Lock()
		task.run = func() { ran <- struct{}{} }
		l.interrupt()
		l.poll(&worker{role: helper}) // as a helper does
		l.mu.Unlock()
		task.Wake()
		select {
		case <-ran:
		case <-time.After(10 * time.Second):
			t.Fatal("the task never ran")
		}
	}
}

// echo copies a connection's input back to it. It writes with Write, so it has to detach.
func echo(l *Loop, conn net.Conn, done func()) {
	task := l.NewTask()
	conn = task.Attach(conn)
	task.Start(func() {
		task.Detach()
		if _, err := io.CopyBuffer(struct{ io.Writer }{conn}, struct{ io.Reader }{conn}, make([]byte, 1000)); err != ErrWouldBlock {
			conn.Close()
			task.End()
			done()
		}
	})
}

// The last bytes and the end of the input come together, and the output outgrows the socket's buffer.
func TestNoInputIsMissed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	l := New()
	defer l.Close()
	var running sync.WaitGroup
	defer running.Wait()
	for i := range 24 {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		server, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if i%3 == 0 {
			server = struct{ net.Conn }{server} // It can no longer be polled.
		}
		running.Add(1)
		echo(l, server, running.Done)
		sent := make([]byte, 1<<i)
		rand.Read(sent)
		running.Go(func() {
			client.Write(sent)
			client.(*net.TCPConn).CloseWrite()
		})
		running.Go(func() {
			defer client.Close()
			client.SetReadDeadline(time.Now().Add(time.Minute))
			if got, err := io.ReadAll(client); !bytes.Equal(got, sent) || err != nil {
				t.Errorf("%d of %d bytes came back: %v", len(got), len(sent), err)
			}
		})
	}
}

// A read stops short at an urgent byte, though more input waits behind it.
func TestAnUrgentByteStrandsNoInput(t *testing.T) {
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
	io.WriteString(client, "before ")
	raw, _ := client.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) { syscall.Sendto(int(fd), []byte("!"), syscall.MSG_OOB, nil) })
	io.WriteString(client, "after")

	l, ended := New(), make(chan struct{})
	defer l.Close()
	echo(l, server, func() { close(ended) })
	got := make([]byte, len("before after"))
	client.SetReadDeadline(time.Now().Add(10 * time.Second))
	if n, err := io.ReadFull(client, got); string(got) != "before after" {
		t.Errorf("%q came back: %v", got[:n], err)
	}
	client.Close()
	<-ended
}

func TestOnlyManySparseConnectionsAreCoalesced(t *testing.T) {
	for _, load := range []struct {
		connections, perSecond int
		rests                  bool
	}{{64, 7000, true}, {4000, 30_000, true}, {64, 400, false}, {1, 20_000, false}, {10, 20_000, false}} {
		var c coalescer
		previous := make([]time.Duration, load.connections)
		for i := range 20_000 {
			c.polledAt += time.Second / time.Duration(load.perSecond)
			c.noteInput(c.polledAt, &previous[i%len(previous)])
		}
		if rest := c.rest(c.polledAt); (rest > 0) != load.rests || rest > longestPeriod {
			t.Errorf("%+v: it rests for %v", load, rest)
		}
	}
}

func TestLightAndHeavyTasksShareTheTime(t *testing.T) {
	var q queues
	costs, used := map[*Task]time.Duration{}, map[time.Duration]time.Duration{}
	for cost, tasks := range map[time.Duration]int{timeSlice: 64, timeSlice / 10: 2} {
		for range tasks {
			task := new(Task)
			costs[task] = cost
			q.push(task)
		}
	}
	for range 100_000 {
		task := q.pop()
		used[costs[task]] += costs[task]
		q.charge(task, costs[task])
		q.push(task)
	}
	if ratio := float64(used[timeSlice]) / float64(used[timeSlice/10]); ratio < 0.9 || ratio > 1.1 {
		t.Errorf("the heavy tasks got %.2f times as much time as the light ones", ratio)
	}
}
