package cluster

import "syscall"

// dieWithParent leaves no orphan if we are killed.
func dieWithParent(child *syscall.SysProcAttr) { child.Pdeathsig = syscall.SIGKILL }
