package server

import (
	"fmt"
	"maps"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"

	"github.com/tallow-arcade/picket/internal/chain"
	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/footprint"
	"github.com/tallow-arcade/picket/internal/view"
)

var infoSections = []struct {
	title string
	lines func(*conn) string
}{
	{"Server", func(c *conn) string {
		return infoLines("redis_version", redisVersion, "redis_mode", "cluster", "server_name", "picket",
			"process_id", os.Getpid(), "run_id", endpointID(c.server.Name+c.server.started.String(), c.port),
			"uptime_in_seconds", int(c.server.now().Seconds()))
	}},
	{"Clients", func(c *conn) string {
		return infoLines("connected_clients", c.server.Stats().Clients, "maxclients", c.server.MaxClients)
	}},
	{"Memory", memoryInfo},
	{"Persistence", func(*conn) string { return infoLines("loading", 0) }}, // ioredis waits for this.
	{"Stats", func(c *conn) string {
		stats := c.server.Stats()
		return infoLines("total_connections_received", stats.Accepted, "rejected_connections", stats.Rejected,
			"total_commands_processed", stats.Reads+stats.Writes)
	}},
	{"Replication", func(c *conn) string {
		if c.port == view.ReplicaPort {
			return infoLines("role", "slave", "master_link_status", "up")
		}
		return infoLines("role", "master")
	}},
	{"CPU", cpuInfo},
	{"Errorstats", errorInfo},
	{"Cluster", func(*conn) string { return infoLines("cluster_enabled", 1) }},
	{"Picket", picketInfo},
}

func (c *conn) info(args [][]byte) error {
	asked := func(name string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, name) })
	}
	all := len(args) == 0 || asked("all") || asked("default") || asked("everything")
	var sections []string
	for _, section := range infoSections {
		if all || asked(strings.ToLower(section.title)) {
			sections = append(sections, "# "+section.title+"\r\n"+section.lines(c))
		}
	}
	c.out = command.AppendVerbatim(c.out, c.protocol, strings.Join(sections, "\r\n"))
	return nil
}

// infoLines formats names and their values.
func infoLines(pairs ...any) string {
	var text strings.Builder
	for pair := range slices.Chunk(pairs, 2) {
		fmt.Fprintf(&text, "%s:%v\r\n", pair[0], pair[1])
	}
	return text.String()
}

func memoryInfo(*conn) string {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	resident, _ := footprint.ResidentBytes() // It is 0 on a system with no /proc.
	return infoLines("used_memory", heap[0].Value.Uint64(), "used_memory_rss", resident)
}

func cpuInfo(*conn) string {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%d.%06d", t.Sec, t.Usec) }
	return infoLines("used_cpu_sys", seconds(usage.Stime), "used_cpu_user", seconds(usage.Utime))
}

func errorInfo(c *conn) (text string) {
	errors := c.server.Stats().Errors
	for _, prefix := range slices.Sorted(maps.Keys(errors)) {
		if errors[prefix] > 0 {
			text += fmt.Sprintf("errorstat_%s:count=%d\r\n", prefix, errors[prefix])
		}
	}
	return text
}

func picketInfo(c *conn) string {
	m := c.server.Backend.Map()
	if m == nil {
		m = &view.Map{}
	}
	roles := map[chain.Role]int{}
	var leases, uncommitted int64
	var answered uint64
	for id := range m.Chains {
		if replica := c.server.Backend.Replica(view.ChainID(id)); replica != nil {
			status := replica.Status()
			roles[status.Role]++
			leases += count(status.Lease)
			uncommitted += int64(status.Uncommitted)
			answered += status.Answered
		}
	}
	stats := c.server.Stats()
	return infoLines("picket_node", c.server.Name, "picket_map_version", m.Version, "picket_chains", len(m.Chains),
		"picket_heads", roles[chain.Head], "picket_middles", roles[chain.Middle], "picket_tails", roles[chain.Tail],
		"picket_learners", roles[chain.Learner], "picket_leases", leases, "picket_uncommitted", uncommitted,
		"picket_reads", stats.Reads, "picket_writes", stats.Writes, "picket_reads_awaited", stats.Awaited,
		"picket_forwarded", stats.Forwarded, "picket_questions_answered", answered,
		"picket_queued_bytes", stats.QueuedBytes, "picket_spooled_bytes", stats.SpooledBytes)
}
