package cluster

import "syscall"

// dieWithParent cannot be had on macOS. If we are killed, cluster.json lists the orphans.
func dieWithParent(*syscall.SysProcAttr) {}
