package main

import (
	"fmt"
	"slices"
	"strings"
)

// chainView is a chain's newest view, and how many running nodes say that they are its members.
type chainView struct {
	number, members int
	head            string
}

func (a *audit) views() []chainView {
	views := make([]chainView, chains)
	for _, p := range a.Nodes() {
		var ops []op
		for i := range 20 * chains { // enough to meet every chain
			ops = append(ops, op{args: []string{"PICKET", "VIEW", fmt.Sprint(i)}})
		}
		c, met := a.connect(p, false), map[int]bool{}
		if !p.Running() || !c.send(ops) {
			continue
		}
		c.close()
		for _, o := range ops {
			says := map[string]string{}
			for pair := range slices.Chunk(strings.Fields(strings.Trim(o.reply, "[]")), 2) {
				says[pair[0][1:]] = pair[len(pair)-1][1:]
			}
			if chain := number(says["chain"]); o.reply[0] == '[' && !met[chain] {
				met[chain] = true
				v, n := &views[chain], number(says["view"])
				if n > v.number {
					*v = chainView{number: n}
				}
				v.members += count(n == v.number && says["role"] != "learner" && says["role"] != "none")
				if n == v.number && says["role"] == "head" {
					v.head = p.Name
				}
			}
		}
	}
	return views
}
