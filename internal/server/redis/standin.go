package redis

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/durable"
)

// A node may give no client the address of a head that it doubts (I8). If it left that chain out of the cluster map, a tour of
// the masters would miss its keys and get no error. So it stands in: it lists itself as that chain's master, and its SCAN covers it.
// It does the same for a chain that has no member in its region.

const errCannotStandIn redisError = "CLUSTERDOWN: this node cannot write to its folder; ask another for the map"

// standIns are the chains for which the node has lately stood in. No manager knows of them, so it keeps them as those do
// former heads. A client's map outlasts a restart, so they are in a file too.
type standIns struct {
	load                sync.Once
	file                string // "" if the node has no folder
	mu                  sync.Mutex
	chains              map[view.Range]bool // by their slots; replaced, never changed
	listedAt, scannedAt time.Duration
}

// stoodIn returns the node's standIns. If their file cannot be read, they take in every slot.
func (n *Node) stoodIn() *standIns {
	s := &n.standIns
	s.load.Do(func() {
		home, ok := n.Backend.(interface{ Folder() string })
		if !ok {
			return
		}
		s.file, s.chains = filepath.Join(home.Folder(), "stand-ins.json"), map[view.Range]bool{}
		var stored []view.Range
		text, err := os.ReadFile(s.file)
		if !errors.Is(err, fs.ErrNotExist) && json.Unmarshal(text, &stored) != nil {
			stored = []view.Range{{Last: view.SlotCount - 1}}
		}
		for _, slots := range stored {
			s.chains[slots] = true
		}
	})
	return s
}

// StandInForAll is for a node that cannot know which chains a client's map gives its address.
// If it fails, it still holds until the node stops.
func (n *Node) StandInForAll() error {
	s, all := n.stoodIn(), map[view.Range]bool{{Last: view.SlotCount - 1}: true}
	err := s.list(all, n.Uptime())
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.chains, s.listedAt = all, n.Uptime()
	}
	return err
}

// list notes the chains of a map before a client is given it.
func (s *standIns) list(chains map[view.Range]bool, now time.Duration) error {
	if len(chains) == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all := maps.Clone(chains)
	maps.Copy(all, s.chains)
	if len(all) > len(s.chains) && s.file != "" {
		text, _ := json.Marshal(slices.Collect(maps.Keys(all)))
		if err := durable.ReplaceFile(s.file, text); err != nil {
			return err
		}
	}
	s.chains, s.listedAt = all, now
	return nil
}

// scan returns the chains that a page must cover.
func (s *standIns) scan(now time.Duration) coverage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.chains) > 0 && now-s.listedAt > view.HeadsKept && now-s.scannedAt > view.ScanPause {
		s.chains = nil
		os.Remove(s.file) // If it stays, scans cover more than they need after the next restart.
	}
	s.scannedAt = now
	chains := s.chains
	return func(slots view.Range) bool {
		for stoodIn := range chains {
			if stoodIn.First <= slots.Last && slots.First <= stoodIn.Last {
				return true
			}
		}
		return false
	}
}
