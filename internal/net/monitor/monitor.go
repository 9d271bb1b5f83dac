// Package monitor is what every process serves on its admin port: health checks,
// Prometheus metrics and profiles.
package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallow-arcade/picket/internal/net/transport"
)

// Handler serves /healthz and /readyz to anyone, /metrics to monitors and admins, and /debug/pprof/ to
// admins alone. ready says why the process should get no work, and measure runs at each scrape.
func Handler(ready func() error, measure func(Metrics)) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(measure), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	metrics := promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
	mux.Handle("/metrics", transport.Only(transport.Monitor, metrics, transport.Admin))
	for path, handler := range map[string]http.HandlerFunc{
		"/debug/pprof/":        pprof.Index,
		"/debug/pprof/profile": pprof.Profile,
		"/debug/pprof/symbol":  pprof.Symbol,
		"/debug/pprof/trace":   pprof.Trace,
	} {
		mux.Handle(path, transport.Only(transport.Admin, handler))
	}
	return mux
}

// Limits on each caller. No request that a port serves comes near them.
const (
	maxHeader = 8 << 10
	maxBody   = 64 << 10
)

// These are the numbers of connections that a port keeps open. A node's session with a manager
// stops counting once it has begun, but all of a cluster's nodes may connect at the same moment.
const (
	AdminConnections   = 256
	ControlConnections = 4096
)

// Serve serves HTTP until ctx ends, which also ends every request. It returns
// after the last handler, so that none touches a folder that has been unlocked.
func Serve(ctx context.Context, listener net.Listener, connections int, handler http.Handler, logger *slog.Logger) {
	var handling sync.RWMutex
	defer func() {
		<-ctx.Done()
		handling.Lock()
		defer handling.Unlock()
	}()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handling.RLock()
			defer handling.RUnlock()
			if ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			if r.ContentLength > maxBody {
				http.Error(w, "the request is too large", http.StatusRequestEntityTooLarge)
				return
			}
			http.MaxBytesHandler(handler, maxBody).ServeHTTP(w, r)
		}),
		ConnState:         (&connLimit{most: connections, since: map[net.Conn]time.Time{}}).track,
		MaxHeaderBytes:    maxHeader,
		ReadTimeout:       10 * time.Second,
		WriteTimeout:      2 * time.Minute, // A profile adds its own length to this.
		ReadHeaderTimeout: 5 * time.Second,
		IdleTimeout:       time.Minute,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		logger.Error("a port has stopped serving", "addr", listener.Addr(), "error", err)
	}
}
