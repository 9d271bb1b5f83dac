package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// readChanges passes use the chain's entries after from, up to a position, or with none up to the newest.
// It does not call use if there are none. It calls it again with the same start if a node fails on the way, and then
// takes them in pieces, since each member's feed may lack some that the others have.
func (c *cluster) readChanges(ctx context.Context, id view.ChainID, from, to view.Position, use func(*snapshot.Reader) error) error {
	r := request{Chain: id, From: from, To: to}
	for more := true; more; {
		lacking := map[string]bool{}
		err := c.retry(ctx, id, func(members []string, attempt int) error {
			member := members[(int(id)+attempt)%len(members)]
			err := c.talk(ctx, member, func(l link) (err error) {
				more, err = l.changes(r, func(entries *snapshot.Reader) error {
					err := use(entries)
					if err == nil {
						r.From = entries.Position
					}
					return err
				})
				return err
			})
			r.Piece = r.Piece || err != nil && !errors.Is(err, errNotYet)
			if lacking[member] = errors.Is(err, errFellOff); !lacking[member] {
				return err
			} else if slices.ContainsFunc(members, func(other string) bool { return !lacking[other] }) {
				return errors.New(err.Error()) // It has fallen off only once every member says so.
			}
			return fmt.Errorf("%w; %w", err, errGaveUp)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// changes makes one request for them.
func (l link) changes(r request, use func(*snapshot.Reader) error) (more bool, _ error) {
	r.Action = actChanges
	answer, err := l.call(r, nil)
	if err != nil || answer.Seq == r.From.Seq {
		return false, err
	}
	entries, err := snapshot.NewReader(bufio.NewReader(l.stream()), r.Chain)
	if err != nil {
		return false, err
	}
	return answer.More, use(entries)
}
