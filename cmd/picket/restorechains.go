package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/tallow-arcade/picket/internal/tools/backup"
)

const afterLoss = `What a chain did from then until its loss may have been copied nowhere, and nothing can tell what that was:
  Those writes are lost. Their UUIDv7s are refused, and their other request IDs are free. So it is safe to send those requests again.
  Players who were erased in that time are back, unless --erase names them. Erase them again.
Start a new archive once every chain is back.
`

func (c *restoreCommand) restoreChains(ctx context.Context) error {
	all, err := withBackup(c, func(o backup.Options) ([]*backup.Mended, error) {
		var printing sync.Mutex
		o.Listed = func(m *backup.Mended) {
			printing.Lock()
			defer printing.Unlock()
			// The run may not live to tell the time afterwards, and a later run leaves out the chains that this one has opened.
			fmt.Printf("The list of chain %d, as of %s, in place of any earlier one:\n", m.Chain, instant(m.AsOf))
			if len(m.Writes.Txns)+len(m.Writes.Plain) > 0 {
				fmt.Printf("Slots were moving, and go back to that time. The archive has later writes there, which are NOT RESTORED: %d TXNs, to be sent again\n", len(m.Writes.Txns))
				printEachWrite(m.Writes)
			}
			printCrossings(m)
		}
		return backup.RestoreChains(ctx, o, c.Location, c.Chain, c.Erase)
	})
	if err != nil {
		return err
	}
	did := "restored"
	if c.Check {
		did = "would restore"
	}
	for _, m := range all {
		fmt.Printf("%s chain %d with every write that was acknowledged before %s, and with %d tags of --erase or of the archive's later erasures erased\n",
			did, m.Chain, instant(m.AsOf), len(m.Erased))
		printFunctions(m)
		printDoubt(m.Doubt)
		if m.Unlisted != nil || m.Doubt != nil {
			err = exitPartial
		}
	}
	fmt.Print(afterLoss)
	return err
}

func printFunctions(m *backup.Mended) {
	if !m.FunctionsAsOf.IsZero() {
		fmt.Printf("The cluster's functions come from a node's copy of %s. Load any later library again.\n", instant(m.FunctionsAsOf))
	} else if m.HasFunctions {
		fmt.Println("The cluster's functions are of the restored time too, since no node that answered has newer ones. Load any later library again.")
	}
}
