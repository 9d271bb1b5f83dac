package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/tools/backup"
)

type versionCommand struct{}

func (versionCommand) Help() string {
	return "Any releases that know a cluster's format can run in it side by side. `picket status` shows that format, and `picket upgrade` raises it."
}

func (versionCommand) Run() error {
	release := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		release = info.Main.Version // Go stamps the tag or the commit.
	}
	fmt.Printf("picket %s, %s, %s/%s\n", release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	fmt.Printf("knows %v, and writes backups of version %d\n", format.Known, backup.FormatVersion)
	return nil
}
