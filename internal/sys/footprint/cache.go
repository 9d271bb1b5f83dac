package footprint

import "github.com/KimMachineGun/automemlimit/memlimit"

// DefaultCache returns the bytes of cache for each of so many nodes that share
// this machine, or this container if its cgroup allows less.
func DefaultCache(nodes int) int64 {
	memory, _ := memlimit.FromSystem() // If even that is unknown, the nodes get the least.
	if limit, err := memlimit.FromCgroup(); err == nil {
		memory = min(memory, limit)
	}
	return cacheShare(int64(memory), nodes)
}

// cacheShare sets aside what each node needs beside its cache, and takes half of the rest.
// The other half is for the kernel's page cache, for other programs, and for slack.
func cacheShare(memory int64, nodes int) int64 {
	const besideCache, least, mib = 1e9, 64 << 20, 1 << 20
	return max((memory/int64(nodes)-besideCache)/2/mib*mib, least)
}
