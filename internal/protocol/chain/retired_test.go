package chain

import (
	"testing"

	"github.com/tallow-arcade/picket/internal/model/view"
)

type lastSent struct {
	Host
	message Message
}

func (h *lastSent) Send(_ string, m Message) { h.message = m }

func TestARetiredChainsLastViewIsNotPassedOn(t *testing.T) {
	for _, members := range [][]view.Member{nil, {{Node: "a"}}} {
		host := new(lastSent)
		r := &Replica{host: host}
		r.view = &view.View{Number: 2, Members: members}
		r.reply("b", &Message{View: 1}, Message{Kind: Answer})
		if passed := host.message.NewView != nil; passed != (len(members) > 0) {
			t.Errorf("a view of %d members is passed on: %v", len(members), passed)
		}
	}
}
