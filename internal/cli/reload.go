package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/tallow-arcade/picket/internal/net/transport"
	"github.com/tallow-arcade/picket/internal/server/auth"
)

// hangups is the SIGHUPs that a serving process gets. Log rotation and a closed terminal
// send them too, so one that finds nothing changed does nothing.
type hangups chan os.Signal

// catchHangups must come before the files are first read, or a change just after that could be missed.
func catchHangups() hangups {
	h := make(hangups, 1)
	signal.Notify(h, syscall.SIGHUP)
	return h
}

// ReloadOnHangup is for an operator's command that may run for longer than its credentials last.
func ReloadOnHangup(load func() (transport.Network, error)) (transport.Network, error) {
	h := catchHangups()
	network, err := load()
	if err == nil {
		go h.reload(network, nil, slog.Default())
	}
	return network, err
}

// reload reads the credentials and the users, where the process has them, at each hangup. It never returns.
func (h hangups) reload(network transport.Network, users *auth.Users, logger *slog.Logger) {
	for range h {
		if secure, ok := network.(transport.TLS); ok {
			if err := secure.Credentials.Reload(); err != nil {
				logger.Error("cannot reload the credentials, so the old ones stay in use", "error", err)
			} else {
				certificate := secure.Credentials.Certificate()
				logger.Info("reloaded the credentials", "issuer", certificate.Issuer.CommonName, "expires", secure.Credentials.Expiry())
			}
		}
		if users != nil {
			if err := users.Reload(); err != nil {
				logger.Error("cannot reload the users, so the old ones stay in use", "error", err)
			} else {
				logger.Info("reloaded the users")
			}
		}
	}
}
