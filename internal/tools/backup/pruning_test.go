package backup

import (
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
)

func TestPruningNeedsNoListing(t *testing.T) {
	var mu sync.Mutex
	var deleted []string
	s, _ := troubledStorage(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodDelete {
			deleted = append(deleted, recentFolder+path.Base(r.URL.Path))
		}
		if r.URL.Query().Has("list-type") || r.Method == http.MethodDelete && len(deleted) == 1 {
			w.WriteHeader(http.StatusForbidden)
		}
	})
	rounds := &tailer{storage: s}
	rounds.forget(t.Context(), nil, 2)
	rounds.forget(t.Context(), nil, 3)
	mu.Lock()
	defer mu.Unlock()
	if want := []string{roundName(1), roundName(2), roundName(1), roundName(3)}; !slices.Equal(deleted, want) {
		t.Errorf("it tried %v", deleted)
	}
}
