package main

import (
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

// machine is what the jobs have to work with.
type machine struct {
	cores []int
	// lacks names what some tests need and cannot have here. While it is empty, a test that skips fails its job.
	lacks []string
}

// roomy reports whether the machine can carry the full loads. Two cores cannot carry 400 chains on eleven processes.
func (m machine) roomy() bool { return len(m.cores) >= 8 }

func inspectMachine() (machine, error) {
	var m machine
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(os.Getpid(), &allowed); err != nil {
		return m, err
	}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	for _, need := range [][2]string{
		{"user namespaces", "unshare -Urn nft list ruleset"},
		{"the right to mount", "unshare -m mount -t tmpfs tmpfs /tmp"},
		{"the right to make namespaces", "unshare -mn true"},
		{"the repository's history", `test "$(git rev-parse --is-shallow-repository)" = false`},
		{"the programs that .ci/run installs", "hash chromium prometheus promtool nft ip mkfs.ext4"},
	} {
		if exec.Command("bash", "-c", need[1]).Run() != nil {
			m.lacks = append(m.lacks, need[0])
		}
	}
	return m, nil
}

func (m machine) excuse() string { return "this machine lacks " + strings.Join(m.lacks, ", and ") }
