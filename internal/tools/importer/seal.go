package importer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// SWAPDB names no key. Its only trace is a count, which CONFIG RESETSTAT wipes, and totals that traffic raises soon hide
// the reset. So the follower puts a seal on the statistics: a count of SCANs with a bad cursor, which no program sends, and
// which need no further right. Redis before 6.2 counts no failures, so there it is a count of LOLWUT.

// seal stays the same for as long as a server has had no SWAPDB and no reset.
type seal struct{ swaps, mark string }

func (s *shard) readSeal(ctx context.Context) (seal, error) {
	stats, err := parseInfo(s.do(ctx, "INFO", "commandstats"))
	return sealIn(stats), err
}

func sealIn(stats map[string]string) seal {
	_, mark, countsFailures := strings.Cut(stats["cmdstat_scan"], "failed_calls=")
	if mark, _, _ = strings.Cut(mark, ","); mark == "0" {
		mark = ""
	} else if !countsFailures && stats["cmdstat_scan"] != "" {
		mark = stats["cmdstat_lolwut"]
	}
	return seal{stats["cmdstat_swapdb"], mark}
}

// putSeals marks the statistics of a source that has just been accepted. A cluster has no SWAPDB, so there only the count of evictions needs it.
func (o *origin) putSeals(ctx context.Context, src *source) error {
	for i, s := range src.shards {
		if src.nodes != nil && !src.lineage[i].Allowed {
			continue
		}
		put, err := s.putSeal(ctx)
		if err != nil {
			return err
		} else if src.nodes == nil {
			src.seal = put
		}
		stats, err := parseInfo(s.do(ctx, "INFO", "commandstats"))
		if err != nil {
			return err
		}
		o.last.Lineage[i].Seal = evictionsIn(stats).Seal
	}
	return o.save()
}

// putSeal keeps a mark that is there, or two followers would break each other's for ever.
// A new mark is random, so that another follower's does not pass for the one that was wiped.
func (s *shard) putSeal(ctx context.Context) (seal, error) {
	found, err := s.readSeal(ctx)
	var reply error
	for _, words := range [][]string{{"SCAN", "picket-import"}, {"LOLWUT", "VERSION", "1"}} {
		if err != nil || found.mark != "" {
			break
		}
		reply = s.pipeline(ctx, slices.Repeat([][]string{words}, 2+rand.IntN(1000))...)[0].Error()
		found, err = s.readSeal(ctx)
	}
	if err == nil && found.mark == "" {
		err = fmt.Errorf("marking the statistics of %s, so that no SWAPDB or eviction is missed: %w", s.addr, cmp.Or(reply, errSourceChanged))
	}
	return found, err
}
