package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// farewellFile names the incarnations of the last process that stopped in order. They have ended whether this folder
// is a copy or not, so the node can come back on another machine with no operator's word (I9). Losing it costs only that word.
const farewellFile = "farewell.json"

type farewell struct {
	Machine string             `json:"machine"`
	Ended   []view.Incarnation `json:"ended"`
}

// recallEnded returns none for the same folder on the same machine, where no manager needs them.
func (n *node) recallEnded() []view.Incarnation {
	var last farewell
	file, err := os.ReadFile(filepath.Join(n.Dir, farewellFile))
	if err == nil {
		err = errors.Join(durable.CheckSeal(file), json.Unmarshal(file, &last))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read how the last process stopped", "error", err)
	}
	if err != nil || last.Machine == n.Info.Machine && !n.restored.Load() {
		return nil
	}
	return last.Ended
}

func (n *node) incarnations() (all []view.Incarnation) {
	for r := range n.replicas() {
		r.step(func(logic *chain.Replica) { all = append(all, logic.Report(now()).Incarnation) })
	}
	return all
}

// bidFarewell takes this process's incarnations. It must serve nothing afterwards.
func (n *node) bidFarewell(ended []view.Incarnation) {
	encoded, _ := json.Marshal(farewell{Machine: n.Info.Machine, Ended: ended}) // It is a name and numbers.
	if err := durable.ReplaceFile(filepath.Join(n.Dir, farewellFile), durable.Seal(encoded)); err != nil {
		n.Logger.Warn("cannot store that this process has stopped", "error", err)
	}
}
