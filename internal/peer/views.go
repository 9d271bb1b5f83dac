package peer

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"slices"
	"time"

	"github.com/tallow-arcade/picket/internal/transport"
	"github.com/tallow-arcade/picket/internal/view"
)

const (
	viewsTimeout = time.Second
	// maxViewsBytes is far above the views of 16,384 chains.
	maxViewsBytes = 32 << 20
)

// NewerViews asks a node for the views that outnumber the known ones, which are by chain (V3). It returns none if that fails.
func (m *Mesh) NewerViews(ctx context.Context, node string, known []view.Number) (newer []*view.View) {
	conn, err := m.Dial(ctx, node, transport.Views)
	if err != nil {
		return nil
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(viewsTimeout))
	if json.NewEncoder(conn).Encode(known) != nil || json.NewDecoder(io.LimitReader(conn, maxViewsBytes)).Decode(&newer) != nil {
		return nil
	}
	return slices.DeleteFunc(newer, func(v *view.View) bool { return v == nil || int(v.Chain) >= len(known) })
}

// ServeViews is the other side of NewerViews.
func ServeViews(conn net.Conn, chains int, newest func(view.ChainID) *view.View) error {
	conn.SetDeadline(time.Now().Add(viewsTimeout))
	var known []view.Number
	if err := json.NewDecoder(io.LimitReader(conn, maxViewsBytes)).Decode(&known); err != nil {
		return err
	}
	var newer []*view.View
	for id := range min(len(known), chains) {
		if v := newest(view.ChainID(id)); v.Number > known[id] {
			newer = append(newer, v)
		}
	}
	return json.NewEncoder(conn).Encode(newer)
}
