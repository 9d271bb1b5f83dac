package main

import (
	"github.com/tallow-arcade/picket/internal/lab/fault"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// link sets the state of what these processes send to those.
func (a *audit) link(these, those []process, lane fault.Lane) {
	set := func(dialers, dialled []process, change func(*fault.Link)) {
		a.board.Change(names(dialers), func(name string, faults *fault.Faults) {
			for _, p := range dialled {
				for port := range view.NodeAdminPort + 1 {
					if link := faults.Links[port.At(p.Addr)]; p.Name != name {
						change(&link)
						faults.Links[port.At(p.Addr)] = link
					}
				}
			}
		})
	}
	set(these, those, func(l *fault.Link) { l.Out = lane })
	set(those, these, func(l *fault.Link) { l.In = lane })
}

func (a *audit) cut(these, those []process) {
	a.link(these, those, fault.Lane{Cut: true})
	a.link(those, these, fault.Lane{Cut: true})
}
