package redis

import (
	"fmt"
	"maps"
	"os"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"

	"github.com/tallow-arcade/picket/internal/command"
	"github.com/tallow-arcade/picket/internal/model/view"
	"github.com/tallow-arcade/picket/internal/protocol/chain"
	"github.com/tallow-arcade/picket/internal/sys/footprint"
)

var infoSections = []struct {
	title string
	lines func(*Session) string
}{
	{"Server", func(s *Session) string {
		return infoLines("redis_version", redisVersion, "redis_mode", "cluster", "server_name", "picket",
			"process_id", os.Getpid(), "run_id", endpointID(s.node.Name+s.node.Started.String(), s.conn.Port),
			"uptime_in_seconds", int(s.node.Uptime().Seconds()), "availability_zone", s.node.Zone)
	}},
	{"Clients", func(s *Session) string {
		stats := s.node.Stats()
		return infoLines("connected_clients", stats.Clients, "maxclients", s.node.MaxClients, "blocked_clients", stats.Blocked)
	}},
	{"Memory", memoryInfo},
	{"Persistence", func(*Session) string { return infoLines("loading", 0) }}, // ioredis waits for this.
	{"Stats", func(s *Session) string {
		stats := s.node.Stats()
		return infoLines("total_connections_received", stats.Accepted, "rejected_connections", stats.Rejected,
			"total_commands_processed", stats.Reads+stats.Writes)
	}},
	{"Replication", func(s *Session) string {
		if s.conn.Port == view.ReplicaPort {
			return infoLines("role", "slave", "master_link_status", "up")
		}
		return infoLines("role", "master")
	}},
	{"CPU", cpuInfo},
	{"Commandstats", commandInfo},
	{"Errorstats", errorInfo},
	{"Cluster", func(*Session) string { return infoLines("cluster_enabled", 1) }},
	{"Keyspace", keyspaceInfo},
	{"Picket", picketInfo},
}

func (s *Session) info(args [][]byte) (any, error) {
	asked := func(name string) bool {
		return slices.ContainsFunc(args, func(arg []byte) bool { return command.Is(arg, name) })
	}
	usual, all := len(args) == 0 || asked("default"), asked("all") || asked("everything")
	var sections []string
	for _, section := range infoSections {
		if all || usual && section.title != "Commandstats" || asked(strings.ToLower(section.title)) {
			sections = append(sections, "# "+section.title+"\r\n"+section.lines(s))
		}
	}
	return verbatim(strings.Join(sections, "\r\n")), nil
}

// infoLines formats names and their values.
func infoLines(pairs ...any) string {
	var text strings.Builder
	for pair := range slices.Chunk(pairs, 2) {
		fmt.Fprintf(&text, "%s:%v\r\n", pair[0], pair[1])
	}
	return text.String()
}

func memoryInfo(*Session) string {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	resident, _ := footprint.ResidentBytes() // It is 0 on a system with no /proc.
	return infoLines("used_memory", heap[0].Value.Uint64(), "used_memory_rss", resident)
}

func cpuInfo(*Session) string {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%d.%06d", t.Sec, t.Usec) }
	return infoLines("used_cpu_sys", seconds(usage.Stime), "used_cpu_user", seconds(usage.Utime))
}

func errorInfo(s *Session) (text string) {
	errors := s.node.Stats().Errors
	for _, prefix := range slices.Sorted(maps.Keys(errors)) {
		if errors[prefix] > 0 {
			text += fmt.Sprintf("errorstat_%s:count=%d\r\n", prefix, errors[prefix])
		}
	}
	return text
}

func picketInfo(s *Session) string {
	m := s.node.Map()
	if m == nil {
		m = &view.Map{}
	}
	roles := map[chain.Role]int{}
	var leases, uncommitted int64
	var answered uint64
	for id := range m.Chains {
		if replica := s.node.Replica(view.ChainID(id)); replica != nil {
			status := replica.Status()
			roles[status.Role]++
			leases += count(status.Lease)
			uncommitted += int64(status.Uncommitted)
			answered += status.Answered
		}
	}
	stats := s.node.Stats()
	return infoLines("picket_node", s.node.Name, "picket_map_version", m.Version, "picket_chains", len(m.Layout()),
		"picket_heads", roles[chain.Head], "picket_middles", roles[chain.Middle], "picket_tails", roles[chain.Tail],
		"picket_learners", roles[chain.Learner], "picket_leases", leases, "picket_uncommitted", uncommitted,
		"picket_reads", stats.Reads, "picket_writes", stats.Writes, "picket_reads_awaited", stats.Awaited,
		"picket_forwarded", stats.Forwarded, "picket_questions_answered", answered,
		"picket_queued_bytes", stats.QueuedBytes, "picket_spooled_bytes", stats.BufferedBytes)
}
