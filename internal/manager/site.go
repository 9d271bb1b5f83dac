package manager

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/control"
	"github.com/tallow-arcade/picket/internal/net/monitor"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

//go:embed page
var page embed.FS

// adminSite adds the read-only status page to what every process serves. The page
// shows keys' names, so with TLS it is for admins only.
func (m *manager) adminSite() http.Handler {
	files, _ := fs.Sub(page, "page")
	site := http.NewServeMux()
	site.Handle("GET /", http.FileServerFS(files))
	site.HandleFunc("GET /status.json", func(w http.ResponseWriter, r *http.Request) {
		var request control.StatusRequest
		if id, err := strconv.ParseUint(r.FormValue("around"), 10, 16); err == nil {
			request.Around = new(view.ChainID(id))
		}
		status, err := m.status(r.Context(), request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeJSON(w, status)
	})
	site.HandleFunc("GET /top.json", m.serveBusiest)
	site.HandleFunc("GET /history/{chain}", func(w http.ResponseWriter, r *http.Request) {
		chains := m.machine.state().Plan.Chains
		id, err := strconv.Atoi(r.PathValue("chain"))
		if err != nil || id < 0 || id >= len(chains) || m.ready() != nil {
			http.NotFound(w, r)
			return
		}
		writeJSON(w, chains[id].History)
	})
	site.HandleFunc("GET /locate", func(w http.ResponseWriter, r *http.Request) {
		layout := m.machine.state().Plan.Layout()
		if len(layout) == 0 {
			http.Error(w, "the cluster has no chains yet", http.StatusServiceUnavailable)
			return
		}
		slot := view.SlotOf([]byte(r.FormValue("key")))
		writeJSON(w, map[string]any{"slot": slot, "chain": layout.ChainOf(slot)})
	})

	mux := monitor.Handler(m.ready, m.measure)
	mux.Handle("/", transport.Only(transport.Admin, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'")
		w.Header().Set("Cache-Control", "no-store")
		site.ServeHTTP(w, r)
	})))
	return mux
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(value)
}
