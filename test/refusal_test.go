package test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
	"github.com/tallow-arcade/picket/internal/lab/cluster/clustertest"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
)

// pauseChain freezes the managers and a chain's tail, and returns once the head refuses writes. The key is left dirty if
// the head has logged its first try.
func pauseChain(t *testing.T, c *cluster.Cluster, members []*cluster.Process, key string) (resume func()) {
	head := direct(c, members[0])
	defer head.Close()
	must(t, head.Ping(t.Context()).Err())
	paused := append(slices.Clone(c.Managers()), members[len(members)-1])
	for _, p := range paused {
		p.Pause()
	}
	resume = sync.OnceFunc(func() {
		for _, p := range paused {
			p.Resume()
		}
	})
	t.Cleanup(resume)
	eventually(t, func(ctx context.Context) error {
		if err := head.Set(ctx, key, 5, 0).Err(); !redis.HasErrorPrefix(err, "UNAVAILABLE") {
			return fmt.Errorf("a write got %v", err)
		}
		return nil
	})
	return resume
}

// Each pipeline stalls between its two commands. The first is refused in an outage, and the second arrives after it.
// A library that sent the first again by itself would report two successes, out of order.
//
//ci:long
func TestNoLibrarySendsARefusedCommandAgain(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Nodes: 7, Settings: view.Settings{Chains: 14}})
	ctx, short, whole := clustertest.Context(t), player(0), ""
	status := await(t, c, "every chain is whole", (*control.Status).Whole)
	members, err := c.Members(ctx, short)
	must(t, err)
	for n := 1; whole == ""; n++ {
		if !slices.Contains(status.Chains[c.ChainOf(player(n))].Members, members[len(members)-1].Name) {
			whole = player(n)
		}
	}
	expand := strings.NewReplacer("@short", short, "@whole", whole).Replace
	store := redis.NewClient(&redis.Options{Addr: members[0].Addr})
	defer store.Close()
	do := func(ctx context.Context, command string) *redis.Cmd {
		var words []any
		for word := range strings.FieldsSeq(expand(command)) {
			words = append(words, word)
		}
		return store.Do(ctx, words...)
	}
	must(t, do(ctx, "MSET @short:written 0 @short:read 0 @short:unawaited 0").Err())
	must(t, do(ctx, "SET @whole:wallet 5").Err())

	resume := pauseChain(t, c, members, short+":dirty")
	const gift = " NOWAIT 4 GIVE @whole:wallet @short:wallet 5"
	eventually(t, func(ctx context.Context) error { return do(ctx, "TRANSFER @whole first"+gift).Err() })

	host, port, _ := net.SplitHostPort(members[0].Addr)
	if got := run(t, "node", "clients/unawaited.js", host, port, short+":unawaited"); got != "UNAVAILABLE UNAVAILABLE 2\n" {
		t.Errorf("ioredis said %q", got)
	}
	stories := []struct {
		library                 func(t *testing.T, addr, first, second string) (goOn func() []string)
		first, second           string
		secondReply, key, value string
	}{
		{partedByRedisPy, "SET @short:written 1", "SET @short:written 2", "True", "@short:written", "2"},
		{partedByRedisPy, "SET @short:read 1", "GET @short:read", "0", "@short:read", "0"},
		{partedByRedisPy, "GET @short:dirty", "INCRBY @short:dirty 1", "6", "@short:dirty", "6"},
		{partedByRedisPy, "TRANSFER @whole second" + gift, "SET @whole:wallet 100", "True", "@whole:wallet", "100"},
		{partedByGoRedis, "INCRBY @short:coins 100", "INCRBY @whole:coins 100", "100", "@whole:coins", "100"},
	}
	var stalled []func() []string
	for _, story := range stories {
		stalled = append(stalled, story.library(t, members[0].Addr, expand(story.first), expand(story.second)))
	}
	resume()
	for _, tag := range []string{"@short", "@whole"} {
		eventually(t, func(ctx context.Context) error { return do(ctx, "SET "+tag+":probe 1").Err() })
	}
	for i, story := range stories {
		replies := stalled[i]()
		if len(replies) != 2 || !strings.HasPrefix(replies[0], "UNAVAILABLE ") || replies[1] != story.secondReply {
			t.Errorf("%s; %s gave %q", story.first, story.second, replies)
		}
	}
	awaitWhole(t, c)
	for _, story := range stories {
		expectOnEveryReplica(t, c, expand(story.key), story.value)
	}
	expectOnEveryReplica(t, c, short+":unawaited", "0")
}

// partedByRedisPy returns once a pipeline's first command has been answered. goOn lets the second go, and returns both replies.
func partedByRedisPy(t *testing.T, addr, first, second string) (goOn func() []string) {
	host, port, _ := net.SplitHostPort(addr)
	python := exec.CommandContext(clustertest.Context(t), "/usr/bin/python3", "-B", "clients/parted.py", host, port, first, second)
	python.Stderr = os.Stderr
	in, _ := python.StdinPipe()
	pipe, _ := python.StdoutPipe()
	must(t, python.Start())
	out := bufio.NewReader(pipe)
	if line, err := out.ReadString('\n'); line != "stalled\n" {
		t.Fatalf("redis-py said %q, %v", line, err)
	}
	return func() []string {
		in.Close()
		replies, _ := io.ReadAll(out)
		must(t, python.Wait())
		return strings.Split(strings.TrimSpace(string(replies)), "\n")
	}
}

// partedByGoRedis is like partedByRedisPy, for two commands of three words. The client does not give its name.
func partedByGoRedis(t *testing.T, addr, first, second string) (goOn func() []string) {
	socket := &partedSocket{stalled: make(chan struct{}), goOn: make(chan struct{})}
	store := redis.NewClient(&redis.Options{Addr: addr, DisableIdentity: true, ReadTimeout: clustertest.Patience, WriteTimeout: clustertest.Patience,
		Dialer: func(_ context.Context, network, addr string) (_ net.Conn, err error) {
			socket.Conn, err = net.Dial(network, addr)
			socket.replies = bufio.NewReader(socket.Conn)
			return socket, err
		}})
	pipeline, replies := store.Pipeline(), make(chan []string, 1)
	for _, command := range []string{first, second} {
		words := strings.Fields(command)
		pipeline.Do(t.Context(), words[0], words[1], words[2])
	}
	go func() {
		defer store.Close()
		var texts []string
		commands, _ := pipeline.Exec(t.Context())
		for _, command := range commands {
			reply, err := command.(*redis.Cmd).Result()
			if err != nil {
				reply = err
			}
			texts = append(texts, fmt.Sprint(reply))
		}
		replies <- texts
	}()
	select {
	case <-socket.stalled:
	case early := <-replies:
		t.Fatalf("go-redis said %q", early)
	}
	return func() []string {
		close(socket.goOn)
		return <-replies
	}
}

// partedSocket stalls once, before an INCRBY that has another command before it.
type partedSocket struct {
	net.Conn
	replies       *bufio.Reader
	stalled, goOn chan struct{}
	parted        bool
}

func (s *partedSocket) Read(p []byte) (int, error) { return s.replies.Read(p) }

func (s *partedSocket) Write(p []byte) (int, error) {
	at := bytes.LastIndex(p, []byte("*3\r\n$6\r\nINCRBY"))
	if at <= 0 || s.parted {
		return s.Conn.Write(p)
	}
	s.parted = true
	s.Conn.Write(p[:at])
	s.replies.Peek(1)
	close(s.stalled)
	<-s.goOn
	n, err := s.Conn.Write(p[at:])
	return at + n, err
}
