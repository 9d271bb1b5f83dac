package main

import (
	"os"
	"path/filepath"
)

func (a *audit) backupDir() string { return filepath.Join(a.Config().Dir, "backup") }

func (a *audit) backUp() {
	must(os.RemoveAll(a.backupDir()))
	victim, stopped := a.some(a.Nodes(), 1)[0], make(chan error)
	go func() { stopped <- victim.Stop() }()
	a.backupBegan = a.now()
	must(picket(a.Cluster, "backup", a.backupDir()))
	a.backupEnded = a.now()
	must(<-stopped)
}

// restore reads the last backup through a new cluster. What it holds must pass for
// a read that was made while the backup ran, and it must know the IDs from before.
func (a *audit) restore(accounts map[string][]op) {
	config := a.Config()
	config.Dir, config.Host, config.Port, config.Nodes, config.Prepare = filepath.Join(config.Dir, "restored"), *host, *firstPort+400, replicas, nil
	config.Binary, config.Cache = picketBeside(config.Binary), "16MiB" // This cluster takes no faults.
	restored := startCluster(config)
	defer restored.Close()
	must(picket(restored, "restore", a.backupDir()))
	c := a.connect(restored.Nodes()[0], false)
	c.access = restored.Access()
	defer c.close()
	for account, earlier := range accounts {
		ops := everything(account)
		for _, o := range earlier {
			if o.args[0] == "TXN" && misuse(o.args) == "" && o.final() && o.done < a.backupBegan && len(ops) < 10 {
				ops = append(ops, o)
			}
		}
		insist(c, ops)
		for i := range ops {
			ops[i].node, ops[i].call, ops[i].done = "the backup", a.backupBegan, a.backupEnded
		}
		a.add(ops)
	}
}
