package functions

import (
	"encoding/json"
	"time"
)

// Copy is the catalog as one node last read it. If the catalog's chain loses every disk, nothing else has its last edits.
type Copy struct {
	Stored json.RawMessage `json:"stored"`
	Age    time.Duration   `json:"age"`
}

// Copy returns nil if the node has never read a catalog. Its lease may be long over.
func (s *Store) Copy() *Copy {
	held := s.held.Load()
	if held == nil || held.Edits == 0 {
		return nil
	}
	stored, _ := held.encode() // It fitted once.
	return &Copy{stored, time.Duration(s.now() - held.asked)}
}

// IsNewerThan reports whether the copy has had more edits than a stored catalog.
func (c *Copy) IsNewerThan(stored []byte) bool {
	own, err := decode(c.Stored)
	if err != nil {
		return false
	}
	other, err := decode(stored)
	return err == nil && own.Edits > other.Edits
}
