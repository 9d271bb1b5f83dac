package forward

import (
	"net"
	"time"

	"github.com/tallow-arcade/picket/internal/server/resp"
)

// Exchange asks another node on a connection that has no other request. The reply must not be an integer.
func Exchange(conn net.Conn, deadline time.Time, words ...[]byte) (reply []byte, err error) {
	conn.SetDeadline(deadline)
	_, err = conn.Write(resp.AppendRequest(nil, words))
	// A node puts the request's number before a reply. With one request at a time, it can be skipped.
	for replies := resp.NewReplyReader(conn); err == nil && (reply == nil || reply[0] == ':'); {
		reply, err = replies.Await()
	}
	return reply, err
}
