package cli

import (
	"context"
	"encoding/json"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/tallow-arcade/picket/internal/net/peer"
	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/sys/exit"
)

// watcherOrders are what a node tells the process that watches for its exit (L13).
type watcherOrders struct {
	Will         peer.Will
	Certs, Relay string
}

// watchForExit returns node.Options' OnWill, and a function for when the node has stopped in order.
func (c *NodeCommand) watchForExit(logger *slog.Logger) (onWill func(peer.Will), dismiss func()) {
	watcher := exit.NewWatcher(c.Name, func(err error) {
		logger.Warn("nothing watches for this process's exit just now, so a crash would hold up its chains for a lease", "error", err)
	})
	certs := c.Certs
	if certs != "" {
		certs, _ = filepath.Abs(certs) // The watcher has another working folder.
	}
	return func(will peer.Will) {
		orders, _ := json.Marshal(watcherOrders{will, certs, c.Relay}) // It is names and numbers.
		watcher.Tell(orders)
	}, watcher.Dismiss
}

// runWatcher is the whole life of that process.
func runWatcher() {
	var latest atomic.Pointer[watcherOrders]
	proven := exit.Await(func(word []byte) {
		if orders := new(watcherOrders); json.Unmarshal(word, orders) == nil {
			latest.Store(orders)
		}
	})
	orders := latest.Load()
	if !proven || orders == nil {
		return
	}
	network := relayFlag{orders.Relay}.relayed(transport.TCP{Prompt: true})
	if orders.Certs != "" {
		credentials, err := transport.LoadCredentials(orders.Certs, transport.Server) // only now, since they are renewed
		if err != nil {
			return
		}
		network = transport.TLS{Inner: network, Credentials: credentials}
	}
	orders.Will.Execute(context.Background(), network)
}

// runAsInit is Run for the first process of a container.
func runAsInit(signalled context.Context) error {
	code, err := exit.RunBelowInit(signalled)
	if code != 0 {
		return ExitCode(code)
	}
	return err
}
