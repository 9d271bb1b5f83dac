package redis

import (
	"maps"
	"slices"
)

// chooseMasters takes the number of rows by member and head. CLUSTER NODES gives a replica only one master, and some clients
// cannot read from replicas if a master has none. So as many heads as possible get one each, by a bipartite matching.
// Any other member follows the head whose reads it can serve most of.
func chooseMasters(shared map[string]map[string]int) map[string]string {
	members := map[string][]string{}
	for _, node := range slices.Sorted(maps.Keys(shared)) {
		for head := range shared[node] {
			members[head] = append(members[head], node)
		}
	}
	follows, tried := map[string]string{}, map[string]bool{}
	var match func(head string) bool
	match = func(head string) bool {
		tried[head] = true
		at := slices.IndexFunc(members[head], func(node string) bool { return follows[node] == "" })
		if at < 0 {
			at = slices.IndexFunc(members[head], func(node string) bool { return !tried[follows[node]] && match(follows[node]) })
		}
		if at >= 0 {
			follows[members[head][at]] = head
		}
		return at >= 0
	}
	for _, head := range slices.Sorted(maps.Keys(members)) {
		slices.SortStableFunc(members[head], func(a, b string) int { return shared[b][head] - shared[a][head] })
		clear(tried)
		match(head)
	}
	for node, rows := range shared {
		if follows[node] == "" {
			follows[node] = slices.MaxFunc(slices.Sorted(maps.Keys(rows)), func(a, b string) int { return rows[a] - rows[b] })
		}
	}
	return follows
}
