package server

import (
	"context"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallow-arcade/picket/internal/model/view"
)

func TestAMasterScansWhatAClientMayTakeItToHead(t *testing.T) {
	c := newCluster(t, Options{})
	c.connect("a").send("SET b 1").want("+OK")
	c.connect("b").send("KEYS *").want("*0")
	c.connect("d").send("KEYS *").want("*0")

	// The client's map may be newer than that of a node which cannot ask a manager.
	c.nodes["b"].unled.Store(true)
	c.connect("b").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")

	// Or it may be older, and name a node that no longer holds the chain.
	c.nodes["d"].Map().Chain(0).FormerHeads = []string{"d"}
	c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")

	// After a rebuild, nobody knows which node that is.
	c.nodes["d"].Map().Chain(0).FormerHeads = []string{view.AnyNode}
	c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")
}

// After a restart of everything, a node doubts the addresses of those that have not reported (I8).
func TestATourMissesNoChainWhoseHeadIsDoubted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1").want("+OK")
		d := c.nodes["d"]
		d.Map().Nodes["a"] = view.NodeInfo{Name: "a"}
		c.connect("d").send("CLUSTER SLOTS", "KEYS *", "DBSIZE").want("*2 *3 :0 :8191...", "*1 $1 b", "-UNAVAILABLE...")

		c.tell("d") // A client may still be touring the masters of that map.
		time.Sleep(view.HeadsKept - time.Minute)
		for range 3 {
			c.connect("d").send("KEYS *", "DBSIZE").want("*1 $1 b", ":0")
			time.Sleep(view.ScanPause - time.Minute)
		}
		time.Sleep(2 * time.Minute)
		c.connect("d").send("KEYS *").want("*0")

		c.tell("d")
		d.Map().Nodes["a"], d.Map().Nodes["d"] = view.NodeInfo{Name: "a"}, view.NodeInfo{Name: "d"}
		c.connect("d").send("CLUSTER SLOTS").want("-CLUSTERDOWN...")
	})
}

type nodeInFolder struct {
	*fakeNode
	dir string
}

func (n nodeInFolder) Folder() string { return n.dir }

func TestAStandInCoversItsChainAfterARestart(t *testing.T) {
	dir := t.TempDir()
	simulate(t, func(t *testing.T, c *cluster) {
		d := c.nodes["d"]
		restart := func() {
			d.server.Shutdown(context.Background())
			options := d.server.Options
			options.Backend = nodeInFolder{d, dir}
			d.server = New(options)
		}
		c.connect("a").send("SET b 1").want("+OK")
		restart()
		d.Map().Nodes["a"] = view.NodeInfo{Name: "a"}
		c.connect("d").send("CLUSTER SLOTS").want("*2 *3 :0 :8191...")
		c.tell("d")
		for range 2 {
			restart()
			c.connect("d").send("KEYS *").want("*1 $1 b")
		}
		time.Sleep(view.HeadsKept + time.Minute)
		c.connect("d").send("KEYS *").want("*0")
		restart()
		c.connect("d").send("KEYS *").want("*0")
	})
}

// The tour has been to c, and is at b when a's chain passes to c. It will never come to a.
func TestNodeRedisIsToldOfAChainThatPassesToAMasterItHasLeft(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1", "SET a 1", "SET d 1", "SET e 1").want("+OK", "+OK", "+OK", "+OK")
		client := c.connect("b").send("CLIENT SETINFO LIB-NAME node-redis", "CLIENT SETINFO LIB-VER 6.4.0").want("+OK", "+OK")
		scan := func(want string, afterFirstPage func()) {
			t.Helper()
			var met []string
			for cursor, pages := "0", 0; (pages == 0 || cursor != "0") && pages < 100; pages++ {
				if pages == 1 {
					afterFirstPage()
				}
				words := strings.Fields(client.send("SCAN " + cursor + " COUNT 1").reply())
				if words[0] == "-ERR" {
					met = words[:1]
					break
				}
				cursor = words[2]
				if _, err := strconv.ParseUint(cursor, 10, 46); err != nil {
					t.Error(err)
				}
				for i := 5; i < len(words); i += 2 {
					met = append(met, words[i])
				}
			}
			slices.Sort(met)
			if got := strings.Join(met, " "); got != want {
				t.Errorf("the scan gave %q, and not %q", got, want)
			}
		}
		scan("a d e", func() { c.nodes["b"].Map().Chain(1).FormerHeads = []string{"d"} })
		scan("-ERR", func() {
			c.chains[0].setMembers("c", "b")
			c.tell("b", "c")
			c.nodes["b"].Map().Chain(0).FormerHeads = []string{"a"}
			scan("-ERR", func() {}) // It comes to the first one's cursor, and the next page may then be either's.
		})
		scan("a b d e", func() {})
	})
}

// The new connection cannot know that the scan has skipped the first chain, which has since passed to this node.
func TestNodeRedisIsToldOfSuchAChainAfterAReconnect(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1", "SET a 1", "SET d 1", "SET e 1").want("+OK", "+OK", "+OK", "+OK")
		connect := func() *client {
			return c.connect("b").send("CLIENT SETINFO LIB-NAME node-redis", "CLIENT SETINFO LIB-VER 6.4.0").want("+OK", "+OK")
		}
		rest := "SCAN " + strings.Fields(connect().send("SCAN 0 COUNT 1").reply())[2] + " COUNT 100"
		connect().send(rest).want("*2 $1 0 *2...")
		c.chains[0].setMembers("b", "c")
		c.tell("b", "c")
		c.nodes["b"].Map().Chain(0).FormerHeads = []string{"a"}
		connect().send(rest).want("-ERR a chain may have changed heads...")
	})
}

// inRegions puts the nodes a, b, c and d in regions, one letter each.
func (c *cluster) inRegions(regions string) {
	c.tell("a", "b", "c", "d")
	nodes := c.nodes["a"].Map().Nodes
	for name, node := range nodes {
		node.Region = string(regions[name[0]-'a'])
		nodes[name] = node
	}
}

// masters returns the hosts that a node lists as the chains' masters.
func (c *client) masters() (hosts string) {
	for _, match := range regexp.MustCompile(`\$1 (\w) :7000`).FindAllStringSubmatch(c.send("CLUSTER SLOTS").reply(), -1) {
		hosts += match[1]
	}
	return hosts
}

// Each master counts and scans by its own region's list, so a list that mixed regions would not add up.
func TestAStoppingNodeListsOneRegion(t *testing.T) {
	for _, story := range []struct{ regions, second, masters, reply string }{
		{"xyzx", "c b d", "bb", "-MOVED..."},
		{"xyzw", "c b d", "bb", "-MOVED..."},
		{"xyzw", "d", "aa", "$-1"}, // No region is whole, so it stands in, and must not send its clients round.
	} {
		simulate(t, func(t *testing.T, c *cluster) {
			c.chains[0].setMembers("b", "c")
			c.chains[1].setMembers(strings.Fields(story.second)...)
			c.inRegions(story.regions)
			client := c.connect("a")
			if got := client.masters(); got[0] != 'a' {
				t.Errorf("%v: it lists %s, and does not stand in", story, got)
			}
			c.nodes["a"].server.commands.Draining.Store(true)
			for range 2 { // with the list that it has made already, and then with a new map
				if got := client.send("GET b").want(story.reply).masters(); got != story.masters {
					t.Errorf("%v: it lists %s", story, got)
				}
				c.inRegions(story.regions)
			}
		})
	}
}

// Node d is the master of the second chain in its region, and stands in for the first. Node a is its replica.
func TestAReplicaScansTheChainsForWhichItsMasterStandsIn(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.connect("a").send("SET b 1").want("+OK")
		c.chains[0].setMembers("b", "c")
		c.chains[1].setMembers("d", "a")
		c.inRegions("xyzx")
		if got := c.connect("d").masters(); got != "dd" {
			t.Fatalf("the masters are %s", got)
		}
		socket, theirs := net.Pipe()
		go c.nodes["a"].server.serve(theirs, view.ReplicaPort)
		newClient(t, socket).send("KEYS *").want("*1 $1 b")
	})
}
