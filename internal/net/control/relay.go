package control

import (
	"net"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A node that no leader reaches may take its map from another node (V3). That is as safe as a manager's message which was
// long on its way: the map has committed, and the node follows it only if it is newer and of its own history (M4).

// FetchMap takes the map of the node at the other end, if that is newer than this node's.
func (s *Session) FetchMap(conn net.Conn) error {
	stream := newStream(conn, conn)
	if err := stream.send(s.newestMap().Version); err != nil {
		return err
	}
	var u *update
	err := stream.receive(&u, silenceLimit)
	if err != nil || u == nil {
		return err
	}
	if u.patch, err = stream.receiveBytes(u.PatchSize); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.take(u, intro{})
}

// ServeMap is the other side of FetchMap. Both nodes must have a map.
func (s *Session) ServeMap(conn net.Conn) error {
	stream := newStream(conn, conn)
	var theirs uint64
	if err := stream.receive(&theirs, silenceLimit); err != nil {
		return err
	}
	m := s.newestMap()
	if m.Version <= theirs {
		return stream.send(nil)
	}
	var whole feed
	whole.advance(m)
	u := whole.since(0)
	return stream.sendLine(append(encodeLine(u), u.patch...))
}

func (s *Session) newestMap() *view.Map {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.latest
}
