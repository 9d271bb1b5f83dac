// Picket-lab holds the tools that break Picket on purpose: the simulator, the
// drills, and the nodes and managers that take a drill's faults. They are kept
// out of the picket binary so that nobody can inject a fault in production.
package main

import "github.com/tallow-arcade/picket/internal/cli"

type commands struct {
	Sim     simCommand     `cmd:"" help:"Run the protocol in a simulated world of faults, and check every promise."`
	Drill   drillCommands  `cmd:"" help:"Break a cluster under load, and check every promise."`
	HotKey  hotKeyCommand  `cmd:"" help:"Measure how much of its read rate a key keeps at 50,000 writes a minute, on a running cluster."`
	Scale   scaleCommand   `cmd:"" help:"Measure what a large cluster costs at rest, and how soon it gets over its faults."`
	Relay   relayCommand   `cmd:"" help:"Pass connections on with a delay, as a distant network would."`
	Cores   coresCommand   `cmd:"" help:"Print each time that a core stands still, until the standard input ends. Every drill runs this."`
	Node    nodeCommand    `cmd:"" help:"Run a node whose links and disk a drill can break."`
	Manager managerCommand `cmd:"" help:"Run a manager whose links a drill can break."`
}

func main() {
	cli.Main("picket-lab", "Tools that test Picket under faults. They are not for production.", new(commands))
}
