package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallow-arcade/picket/internal/lab/cluster"
)

// HotKey is the hot-key drill's main measurement, for a cluster that is already running.
type HotKey struct {
	Nodes        []string // their addresses
	Lines, Depth int      // connections to each member, and reads in flight on each
	Rounds       int
	Spell        time.Duration
}

// Measure alternates spells of reads with and without claims, and fails if any read was not current.
func (h HotKey) Measure(ctx context.Context, out io.Writer) error {
	d := &drop{key: fmt.Sprintf("{drop-%d}:claims", rand.Uint32()), replies: map[int64]string{}}
	members, err := h.members(d.key)
	if err != nil {
		return err
	}
	var lines []*line
	for _, member := range slices.Repeat(members, h.Lines) {
		l, err := dialLine(member)
		if err != nil {
			return err
		}
		defer l.Close()
		lines = append(lines, l)
	}
	if _, err := lines[0].insist(encode("SET", d.key, "0")); err != nil {
		return err
	}

	clean, hot := newSpells(), newSpells()
	var kept shares
	for range h.Rounds {
		var hotErr error
		cleanErr := h.read(ctx, d, lines, clean)
		claimErr := d.claimWhile(ctx, members, claimsPerSecond, hot.claims, func() { hotErr = h.read(ctx, d, lines, hot) })
		if err := errors.Join(cleanErr, claimErr, hotErr); err != nil {
			return err
		}
		kept = append(kept, hot.lastRate/clean.lastRate)
	}
	_, err = fmt.Fprintf(out, "%d x %d in flight on each of %d members: kept %v, %.0f reads/s against %.0f; read p50 %.2f and p99 %.2f ms against %.2f and %.2f; "+
		"%.0f claims a minute, p50 %.1f and p99 %.1f ms; every read was current\n",
		h.Lines, h.Depth, len(members), kept, hot.rate(), clean.rate(), hot.reads.ms(50), hot.reads.ms(99), clean.reads.ms(50), clean.reads.ms(99),
		hot.claims.perMinute(), hot.claims.ms(50), hot.claims.ms(99))
	return err
}

// members asks each node for its part in the key's chain, and returns the head first.
func (h HotKey) members(key string) (members []*cluster.Process, err error) {
	for _, addr := range h.Nodes {
		node := &cluster.Process{Addr: addr}
		l, err := dialLine(node)
		if err != nil {
			return nil, err
		}
		reply, err := l.ask(encode("PICKET", "VIEW", key))
		l.Close()
		switch {
		case err != nil:
			return nil, err
		case strings.Contains(reply, "head"):
			members = slices.Insert(members, 0, node)
		case strings.Contains(reply, "middle") || strings.Contains(reply, "tail"):
			members = append(members, node)
		}
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("none of the nodes holds %s; name them all", key)
	}
	return members, nil
}

func (h HotKey) read(ctx context.Context, d *drop, lines []*line, s *spells) error {
	spell, cancel := context.WithTimeout(ctx, h.Spell)
	defer cancel()
	began, before := time.Now(), s.reads.TotalCount()
	var reading errgroup.Group
	var readers []*reader
	for _, l := range lines {
		reader := newReader(l, s.reads, 0, true, slices.Repeat([]*drop{d}, h.Depth)...)
		readers = append(readers, reader)
		reading.Go(func() error { return reader.run(spell) })
	}
	err := reading.Wait()
	lasted := time.Since(began)
	for _, reader := range readers {
		s.reads.Merge(reader.own.Histogram)
		if reader.current.Failures+reader.served.Failures > 0 {
			err = fmt.Errorf("a read was wrong or refused: %v", slices.Concat(reader.current.Examples, reader.served.Examples))
		}
	}
	s.lasted += lasted
	s.lastRate = float64(s.reads.TotalCount()-before) / lasted.Seconds()
	return err
}
