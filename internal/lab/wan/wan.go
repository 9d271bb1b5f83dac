// Package wan puts real distance between processes on one machine, and needs no root.
//
// Each region has a relay, through which its processes dial (transport.Relayed). The relay holds
// every byte back for half of the round trip, each way, and can lose packets or cut a region off.
package wan

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// Geography is some regions, and what lies between them.
type Geography struct {
	Regions []string
	Trips   view.RoundTrips
	// Jitter is the most that is added to a round trip between regions, at random.
	Jitter time.Duration
	// Loss is the share of packets between regions that are lost.
	Loss float64
}

// Three returns the regions us, eu and asia, with the round trips from us to eu, from us to asia and from eu to asia.
func Three(usEU, usAsia, euAsia time.Duration) Geography {
	return Geography{Regions: []string{"us", "eu", "asia"}, Trips: view.RoundTrips{
		{From: "asia", To: "eu", Takes: euAsia}, {From: "asia", To: "us", Takes: usAsia}, {From: "eu", To: "us", Takes: usEU}}}
}

// Continents returns three regions that are 80, 160 and 220 ms apart.
func Continents() Geography {
	return Three(80*time.Millisecond, 160*time.Millisecond, 220*time.Millisecond)
}

// Network is the relays of a Geography. It is safe for concurrent use.
type Network struct {
	geography Geography
	relays    map[string]string // by region
	ctx       context.Context
	// Close stops the relays, and ends their connections.
	Close context.CancelFunc

	mu       sync.Mutex
	regionAt map[string]string // by address
	cutOff   []string
}

// Start runs a relay for each region, on free ports of the host.
func Start(host string, geography Geography) (*Network, error) {
	n := &Network{geography: geography, relays: map[string]string{}, regionAt: map[string]string{}}
	n.ctx, n.Close = context.WithCancel(context.Background())
	for _, region := range geography.Regions {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("starting the relay of %s: %w", region, err)
		}
		context.AfterFunc(n.ctx, func() { listener.Close() })
		n.relays[region] = listener.Addr().String()
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				go n.connect(caller, region)
			}
		}()
	}
	return n, nil
}

// Relay returns the address through which a region's processes are to dial.
func (n *Network) Relay(region string) string { return n.relays[region] }

// Place says in which region an address is. The relays connect to no other addresses than these.
func (n *Network) Place(addr, region string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.regionAt[addr] = region
}

// CutOff holds back all that enters or leaves these regions, and tells nobody. It ends any earlier cut,
// and what was held then arrives, as TCP would resend it.
func (n *Network) CutOff(regions ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cutOff = regions
}

func (n *Network) isCut(from, to string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return from != to && (slices.Contains(n.cutOff, from) || slices.Contains(n.cutOff, to))
}

func (n *Network) connect(caller net.Conn, from string) {
	defer caller.Close()
	defer context.AfterFunc(n.ctx, func() { caller.Close() })()
	line, _, err := bufio.NewReader(caller).ReadLine()
	n.mu.Lock()
	to, placed := n.regionAt[string(line)]
	n.mu.Unlock()
	if err != nil || !placed {
		return
	}
	if n.isCut(from, to) {
		caller.Read(make([]byte, 1)) // until it gives up
		return
	}
	route := route{n, from, to}
	wait.Sleep(n.ctx, route.trip()) // TCP's handshake
	callee, err := net.Dial("tcp", string(line))
	if err != nil {
		return
	}
	caller.Write([]byte{1})
	var lanes sync.WaitGroup
	lanes.Go(func() { route.carry(callee, caller) })
	lanes.Go(func() { route.carry(caller, callee) })
	lanes.Wait()
}
