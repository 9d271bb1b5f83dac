package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestANewNodeIsLetInOnceTheMapNamesIt(t *testing.T) {
	for mapComes, letIn := range map[time.Duration]bool{50 * time.Millisecond: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			m := NewMesh(t.Context(), Options{Led: func() bool { return true }, Lookup: func(string) string {
				if time.Since(began) < mapComes {
					return ""
				}
				return "a:0"
			}})
			if err := m.follow(hello{From: view.NodeInfo{Name: "n2", Addr: "a:0"}}); (err == nil) != letIn {
				t.Errorf("with a map that comes after %v: %v", mapComes, err)
			}
		})
	}
}
