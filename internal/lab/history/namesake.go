package history

import (
	"context"
	"math/rand/v2"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/view"
)

const namesakePrefix = "namesake:"

// namesake now and then uses one of the account's request IDs under another hash tag of the same slot, at about the
// same moment. The account's own request must not notice (W10), which the usual checks then show.
func (p *Probe) namesake(ctx context.Context, a *account, id string) {
	if p.config.SharesIDs && rand.IntN(10) == 0 {
		key := a.namesakeKey()
		p.ask(ctx, a, a.currentRoute().members[0], []string{"TXN", key, id, "2", "INCR", key})
	}
}

// keyInSlotOf returns a key that has the tag's slot, and another tag.
func keyInSlotOf(tag string) string {
	slot, key := view.SlotOf([]byte(tag)), []byte(namesakePrefix)
	for n := int64(0); ; n++ {
		if key := strconv.AppendInt(key, n, 10); view.SlotOf(key) == slot {
			return string(key)
		}
	}
}
