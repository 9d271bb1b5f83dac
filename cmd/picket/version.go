package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

// release is the version of the changelog's first section, and of the Python and TypeScript packages.
const release = "0.1.0"

type versionCommand struct{}

func (versionCommand) Help() string {
	return "Any releases that know a cluster's format can run in it side by side. `picket status` shows that format, and `picket upgrade` raises it."
}

func (versionCommand) Run() error {
	var stamps []debug.BuildSetting
	if info, ok := debug.ReadBuildInfo(); ok {
		stamps = info.Settings
	}
	fmt.Printf("picket %s (%s), %s, %s/%s\n", release, describeCommit(stamps), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	fmt.Printf("knows %v, and writes backups of version %d\n", format.Known, backup.FormatVersion)
	return nil
}

// describeCommit names the commit among a build's stamps. Go leaves it out under `go run`, and outside a checkout.
func describeCommit(stamps []debug.BuildSetting) string {
	commit, changes := "unknown", ""
	for _, stamp := range stamps {
		switch {
		case stamp.Key == "vcs.revision":
			commit = stamp.Value
		case stamp.Key == "vcs.modified" && stamp.Value == "true":
			changes = ", modified"
		}
	}
	return fmt.Sprintf("commit %.8s%s", commit, changes)
}
