package control

import (
	"strings"
	"testing"
)

func TestANewNodeMustSpellItsZoneAsOthersDo(t *testing.T) {
	hub, addr := newTestHub(t, nil)
	first, second := nodeAt("a:1"), nodeAt("b:1")
	first.Node.Zone, second.Node.Name, second.Node.Zone = "east", "n2", "East"
	run(t, first, addr)
	eventually(t, "n1 reports", heardFrom(hub, "a:1", 0))
	if _, ended := run(t, second, addr); !strings.Contains((<-ended).Error(), "letter case") {
		t.Error("it was refused for another reason")
	}
}
