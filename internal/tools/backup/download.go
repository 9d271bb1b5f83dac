package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
	"gocloud.dev/gcerrors"

	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// S3's client retries a request only until the answer begins. One that breaks later is asked for again here.

// brokenPatience is how long the answers may bring nothing new.
var brokenPatience = troubleAttempts * troublePause

// mostSilences is how many of those answers may fall silent, each of which takes a minute or so.
const mostSilences = 10

// brokenSpell is a run of answers that have brought nothing new. The zero spell has yet to begin.
type brokenSpell struct {
	ends     time.Time
	pause    time.Duration
	silences int
}

// mayAskAgain waits before it says yes.
func (spell *brokenSpell) mayAskAgain(ctx context.Context, broken error) bool {
	if spell.ends.IsZero() {
		*spell = brokenSpell{ends: time.Now().Add(brokenPatience), pause: firstPause}
	}
	if spell.pause < troublePause && 2*spell.pause >= troublePause {
		slog.Warn("the storage's answers keep breaking; each is asked for again for ten minutes", "error", broken)
	}
	if errors.Is(broken, os.ErrDeadlineExceeded) {
		spell.silences++
	}
	spell.pause = min(2*spell.pause, troublePause)
	return spell.silences < mostSilences && time.Now().Before(spell.ends) && wait.Sleep(ctx, spell.pause)
}

// unreadError is a failure of S3, or of the way there, which says nothing of the files.
type unreadError struct{ error }

func (u unreadError) Unwrap() error { return u.error }

// download reads one object, over as many connections as that takes. No object is ever overwritten, and each has a checksum.
type download struct {
	ctx     context.Context
	storage *storage
	name    string
	size    int64

	body   *blob.Reader
	broken error // why body is of no more use
	offset int64
	spell  brokenSpell // since offset last grew
}

func (s *storage) open(ctx context.Context, name string) (*download, error) {
	body, err := s.NewReader(ctx, name, nil)
	if err != nil && !s.folder && gcerrors.Code(err) != gcerrors.NotFound {
		return nil, unreadError{err}
	} else if err != nil {
		return nil, err
	}
	return &download{ctx: ctx, storage: s, name: name, size: body.Size(), body: body}, nil
}

func (d *download) Read(b []byte) (int, error) {
	for {
		for d.broken != nil {
			if !d.spell.mayAskAgain(d.ctx, d.broken) {
				return 0, unreadError{d.broken}
			}
			d.broken = d.resume()
		}
		n, err := d.body.Read(b)
		if n > 0 {
			d.offset, d.spell = d.offset+int64(n), brokenSpell{}
		}
		if err == nil || err == io.EOF || d.storage.folder {
			return n, err
		} else if d.offset == d.size { // Nothing is left to ask for, and the file's own checksum judges it.
			return n, io.EOF
		}
		d.broken = err
		if n > 0 {
			return n, nil
		}
	}
}

func (d *download) resume() error {
	rest, err := d.storage.NewRangeReader(d.ctx, d.name, d.offset, -1, nil)
	if err != nil {
		d.spell.ends = time.Now() // S3's client has tried for long enough.
		return err
	}
	d.body.Close()
	d.body = rest
	var answer s3.GetObjectOutput
	if rest.As(&answer) && answer.ContentRange == nil { // HTTP lets a server ignore the range.
		_, err = io.CopyN(io.Discard, rest, d.offset)
	}
	return err
}

func (d *download) Close() error { return d.body.Close() }
