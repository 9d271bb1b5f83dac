package backup

import (
	"context"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/server/functions"
)

// One chain stores the functions that all chains run. So that its restore does not put them all back on older code,
// it gets the catalog that a node has read last, if that is newer than its files' (B4).

func (l *loss) findNewerFunctions(ctx context.Context) {
	if l.HasFunctions = l.slots().Has(command.CatalogSlot); !l.HasFunctions {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, nodeSilence)
	defer cancel()
	const clockError = time.Minute
	var newest *functions.Copy
	readAt := l.AsOf.Add(-clockError) // A copy from before may have edits that an earlier restore has undone.
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, node := range l.cluster.status.Load().Nodes {
		asking.Go(func() {
			answer, _ := l.cluster.ask(ctx, node.Name, request{Action: actFunctions}) // One that is down has no copy.
			mu.Lock()
			defer mu.Unlock()
			if held := answer.Functions; held != nil && time.Since(readAt) > held.Age {
				newest, readAt = held, time.Now().Add(-held.Age)
			}
		})
	}
	asking.Wait()
	if newest != nil && newest.IsNewerThan(l.parts()[0].excerpt.Catalog()) {
		l.catalog, l.FunctionsAsOf = newest.Stored, readAt
	}
}

func (l *loss) keepNewerFunctions(ctx context.Context, f *filler) error {
	if l.catalog == nil {
		return nil
	}
	return f.add(ctx, command.CatalogRows(l.catalog), false)
}
