package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/tallow-arcade/picket/internal/backup"
	"github.com/tallow-arcade/picket/internal/control"
	"github.com/tallow-arcade/picket/internal/manager"
	"github.com/tallow-arcade/picket/internal/store"
	"github.com/tallow-arcade/picket/internal/transport"
)

type versionCommand struct{}

func (versionCommand) Help() string {
	return "Releases with the same format versions can run in one cluster, and read each other's disks and backups."
}

func (versionCommand) Run() error {
	release := "unknown"
	if info, ok := debug.ReadBuildInfo(); ok {
		release = info.Main.Version // Go stamps the tag or the commit.
	}
	fmt.Printf("picket %s, %s, %s/%s\n", release, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	fmt.Printf("formats: wire %d, control %d, node disk %d, manager disk %d, backup %d\n",
		transport.WireVersion, control.ProtocolVersion, store.FormatVersion, manager.FormatVersion, backup.FormatVersion)
	return nil
}
