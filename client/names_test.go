package client

import "testing"

func TestALinkThatIsSentToItsOwnAddressIsDialledAgain(t *testing.T) {
	n := new(scriptedNode).start(t)
	id := linkID{n.Addr().String(), read}
	n.script = []string{"-MOVED 1 127.0.0.1:1", "-MOVED 1 " + id.addr}
	ls := newLinks(Options{})
	defer ls.close()
	first := ls.get(id)
	if ls.send(t.Context(), id, []string{"GET", "k"}, unwatched{}); ls.get(id) != first {
		t.Error("an ordinary MOVED cost the link")
	}
	if ls.send(t.Context(), id, []string{"GET", "k"}, unwatched{}); ls.get(id) == first {
		t.Error("the link to the wrong node was kept")
	}
}
