package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// erasures counts, for each tag, those that still lie ahead of a reader of the archive. All that a tag had before its last is left out.
type erasures map[string]int

// find adds those in each chain's files. It reads all that it can, and only the files that may have some.
func (e erasures) find(ctx context.Context, s *source, options Options, stage string, files [][]File) error {
	var total int64
	for id := range files {
		files[id] = slices.DeleteFunc(files[id], func(file File) bool { return file.NoErasure })
		for _, file := range files[id] {
			if !file.isSnapshot() {
				total += file.Bytes
			}
		}
	}
	var mu sync.Mutex
	failures := make([]error, len(files))
	err := eachChain(ctx, chainsBelow(len(files)), options.Parallel, func(ctx context.Context, id view.ChainID) error {
		for _, file := range files[id] {
			if file.isSnapshot() {
				failures[id] = errSkipped(id)
				continue
			}
			err := s.scanFile(ctx, id, file, func(effects kv.Batch) error {
				if tag := command.ErasureIn(effects); tag != nil {
					mu.Lock()
					defer mu.Unlock()
					e[string(tag)]++
				}
				return ctx.Err()
			})
			if err != nil {
				failures[id] = err
			}
			options.report(Progress{Stage: stage, Done: file.Bytes, Total: total, InBytes: true})
		}
		return ctx.Err()
	})
	return errors.Join(err, errors.Join(failures...))
}

// expectAllErasures takes the reason why some of the archive could not be searched for them, if there is one.
func expectAllErasures(unread error, options Options) error {
	if unread == nil || options.Partial {
		return nil
	}
	return fmt.Errorf("%w; so players who were erased later could show; mend that, or give --partial and remove them from the output yourself", unread)
}

// hides takes a key, or a tag in braces.
func (e erasures) hides(name string) bool {
	return len(e) > 0 && e[string(view.TagOf([]byte(name)))] > 0
}

// pass returns what may be shown of the reader's next entry. An erasure itself is shown whole, since the reader may have copies to erase.
func (e erasures) pass(effects kv.Batch) command.FeedEntry {
	entry := command.FeedEntryOf(effects)
	if len(e) == 0 {
		return entry
	}
	if tag := command.ErasureIn(effects); tag != nil {
		e[string(tag)]--
	}
	if command.IsErasing(effects) {
		return entry
	}
	entry.Changes = slices.DeleteFunc(entry.Changes, func(change []string) bool { return e.hides(change[1]) })
	entry.Requests = slices.DeleteFunc(entry.Requests, func(r command.FeedRequest) bool { return e.hides(r.Tag) })
	for i, r := range entry.Requests {
		// A transfer's refusal may show a key of its other half, and the value.
		reason, evidence := command.CutEvidence(strings.TrimPrefix(r.Outcome, "UNDELIVERED "))
		if e.hides(evidence) {
			entry.Requests[i].Outcome = r.Outcome[:len(r.Outcome)-len(reason)-len(evidence)] + reason
		}
	}
	return entry
}
