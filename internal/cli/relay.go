package cli

import "github.com/tallow-arcade/picket/internal/net/transport"

// relayFlag is how `picket dev --regions` puts distance between its processes. No deployment needs it.
type relayFlag struct {
	Relay string `hidden:"" env:"-"`
}

func (f relayFlag) relayed(network transport.Network) transport.Network {
	if f.Relay == "" {
		return network
	}
	return transport.Relayed{Network: network, Relay: f.Relay}
}
