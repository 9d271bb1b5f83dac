package backup

import (
	"context"
	"net"
	"net/http"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tallow-arcade/picket/internal/net/dial"
)

// These say how long S3 may be silent. They are variables for the tests.
var (
	readingSilence = time.Minute
	// writingSilence lets a server put the parts of a large snapshot together.
	writingSilence = 5 * time.Minute
)

// archivingSilence is for an archive's later files, which are too small for a server to be busy with one for long.
const archivingSilence = 30 * time.Second

// giveUpAfter breaks any connection to S3 that carries nothing for so long. S3's client would wait for ever, and now tries again.
func (s *storage) giveUpAfter(silence time.Duration) {
	var client *s3.Client
	if !s.As(&client) {
		return
	}
	options := client.Options()
	base, ok := options.HTTPClient.(*awshttp.BuildableClient)
	if !ok {
		return
	}
	dialer := base.GetDialer()
	options.HTTPClient = base.WithTransportOptions(func(t *http.Transport) {
		// In HTTP/2 requests share a connection, and the others would hide one's silence.
		t.Protocols, t.TLSNextProto = new(http.Protocols), nil
		t.Protocols.SetHTTP1(true)
		if t.TLSClientConfig != nil {
			t.TLSClientConfig.NextProtos = nil
		}
		t.DialContext = func(ctx context.Context, _, addr string) (net.Conn, error) {
			conn, err := dial.System.Dial(ctx, dialer, addr)
			if err != nil {
				return nil, err
			}
			return lively{conn, silence}, nil
		}
	})
	*client = *s3.New(options) // The bucket keeps the options of its location this way.
}

// lively counts bytes in either direction, since the answer is awaited while the request is still being sent.
type lively struct {
	net.Conn
	silence time.Duration
}

func (c lively) Read(b []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Read(b)
}

func (c lively) Write(b []byte) (int, error) {
	c.SetDeadline(time.Now().Add(c.silence))
	return c.Conn.Write(b)
}
