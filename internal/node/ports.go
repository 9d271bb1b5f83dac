package node

import (
	"net"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/net/transport"
)

// clientPorts are a node's listeners for clients, by view.Port.
type clientPorts []net.Listener

// listenForClients opens the ports, which stay shut while the store opens. A client that is refused turns to another node at once,
// where a connection that the kernel had accepted would hold its requests for as long as the log takes to replay.
func (n *node) listenForClients() (ports clientPorts, err error) {
	for port := range view.PeerPort {
		listener, err := transport.TCP{}.Listen(port.At(n.Listen))
		if err != nil {
			ports.close()
			return nil, err
		}
		ports = append(ports, listener)
	}
	return ports, nil
}

func (ports clientPorts) close() {
	for _, listener := range ports {
		listener.Close()
	}
}
