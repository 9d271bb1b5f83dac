package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // for s3:// locations

	"github.com/tallow-arcade/picket/internal/durable"
	"github.com/tallow-arcade/picket/internal/store/snapshot"
)

// storage is the folder, or the part of a bucket, that holds one backup and its archive.
type storage struct {
	*blob.Bucket
	location string
	folder   bool
}

// openStorage takes a folder's path, or s3://bucket/prefix?options.
func openStorage(ctx context.Context, location string, create bool) (*storage, error) {
	if !strings.Contains(location, "://") {
		bucket, err := fileblob.OpenBucket(location, &fileblob.Options{CreateDir: create, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
		return &storage{bucket, location, true}, err
	}
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" {
		return nil, fmt.Errorf("%s is neither a folder nor like s3://bucket/prefix", location)
	}
	prefix := strings.Trim(u.Path, "/")
	u.Path = ""
	bucket, err := blob.OpenBucket(ctx, u.String())
	if err == nil && prefix != "" {
		bucket = blob.PrefixedBucket(bucket, prefix+"/")
	}
	return &storage{bucket, location, false}, err
}

func (s *storage) isEmpty(ctx context.Context) (bool, error) {
	page, _, err := s.ListPage(ctx, blob.FirstPageToken, 1, nil)
	return len(page) == 0, err
}

// put makes an object appear whole or not at all, and returns once it would outlast a power cut.
// Errors of the storage itself are final, since another node would not help.
func (s *storage) put(ctx context.Context, name string, onlyIfNew bool, fill func(io.Writer) error) error {
	ctx, discard := context.WithCancel(ctx)
	defer discard()
	var file *os.File // fileblob neither syncs its files nor keeps them private.
	w, err := s.NewWriter(ctx, name, &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: onlyIfNew,
		BeforeWrite: func(as func(any) bool) error {
			if as(&file) {
				return file.Chmod(0o600)
			}
			return nil
		}})
	if err != nil {
		return final(err)
	}
	buffered := bufio.NewWriterSize(finalErrors{w}, snapshot.ChunkBytes)
	if err = fill(buffered); err == nil {
		err = buffered.Flush()
	}
	if err == nil && file != nil {
		err = file.Sync()
	}
	if err != nil {
		discard()
		w.Close()
		return err
	}
	publish := w.Close
	if onlyIfNew && file != nil {
		// fileblob looks and then renames, so two processes may both succeed. A link is one step, if the file system has them.
		if linked := os.Link(file.Name(), filepath.Join(s.location, name)); linked == nil || errors.Is(linked, fs.ErrExist) {
			publish = func() error { discard(); w.Close(); return linked }
		}
	}
	if err := errors.Join(publish(), s.syncFolders(name)); err != nil {
		return final(err)
	}
	return nil
}

func (s *storage) syncFolders(name string) (err error) {
	for s.folder && name != "." && err == nil {
		name = path.Dir(name)
		err = durable.SyncDir(filepath.Join(s.location, name))
	}
	if s.folder && err == nil {
		err = durable.SyncDir(filepath.Join(s.location, ".."))
	}
	return err
}

type finalErrors struct{ io.Writer }

func (f finalErrors) Write(b []byte) (int, error) {
	n, err := f.Writer.Write(b)
	if err != nil {
		err = final(err)
	}
	return n, err
}

// putJSON never overwrites, so two commands cannot both add to one archive.
func (s *storage) putJSON(ctx context.Context, name string, value any) error {
	return s.put(ctx, name, true, func(w io.Writer) error { return json.NewEncoder(w).Encode(value) })
}

func (s *storage) getJSON(ctx context.Context, name string, value any) error {
	encoded, err := s.ReadAll(ctx, name)
	if err != nil {
		return err
	} else if err := json.Unmarshal(encoded, value); err != nil {
		return fmt.Errorf("%s is damaged: %w", name, err)
	}
	return nil
}

// Content describes a stream that has been stored.
type Content struct {
	// Bytes and SHA256 are of the stream itself.
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
	// Stored is its size after zstd, and age if that was asked for. It is 0 in formats 1 and 2, which have neither.
	Stored int64 `json:"stored,omitempty"`
	// unlisted says that only Stored is known, so zstd's own checksum must do.
	unlisted bool
}

// putStream compresses what fill writes, and encrypts it if there are recipients.
func (s *storage) putStream(ctx context.Context, name string, recipients []age.Recipient, fill func(io.Writer) error) (Content, error) {
	plain, stored := tally{sum: sha256.New()}, tally{}
	err := s.put(ctx, name, false, func(w io.Writer) (err error) {
		w, seal := io.MultiWriter(w, &stored), func() error { return nil }
		if len(recipients) > 0 {
			encrypter, err := age.Encrypt(w, recipients...)
			if err != nil {
				return final(err)
			}
			w, seal = encrypter, encrypter.Close
		}
		compressor, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
		if err != nil {
			return err
		}
		if err := fill(io.MultiWriter(compressor, &plain)); err != nil {
			return err
		}
		return errors.Join(compressor.Close(), seal())
	})
	return Content{Bytes: plain.bytes, SHA256: plain.sha256(), Stored: stored.bytes}, err
}

// getStream gives use the stream, and then proves that it was the one described. With no identities it must not be encrypted.
func (s *storage) getStream(ctx context.Context, name string, want Content, identities []age.Identity, use func(io.Reader) error) error {
	object, err := s.NewReader(ctx, name, nil)
	if err != nil {
		return final(err)
	}
	defer object.Close()
	notTheFile := final(fmt.Errorf("%s is not the file that the backup describes", name))
	if want.Stored > 0 && object.Size() < want.Stored {
		return final(fmt.Errorf("%s is damaged: it is cut short", name))
	} else if want.Stored > 0 && object.Size() > want.Stored {
		return notTheFile
	}

	source := &watched{Reader: object}
	stream := io.Reader(bufio.NewReaderSize(source, snapshot.ChunkBytes))
	if len(identities) > 0 {
		if stream, err = age.Decrypt(stream, identities...); err != nil {
			return final(fmt.Errorf("%s cannot be decrypted: %w", name, err))
		}
	}
	if want.Stored > 0 {
		decompressor, err := zstd.NewReader(stream, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return err
		}
		defer decompressor.Close()
		stream = decompressor
	}
	plain := tally{sum: sha256.New()}
	decoded := &watched{Reader: io.TeeReader(stream, &plain)}
	if err = use(decoded); err == nil {
		_, err = io.Copy(io.Discard, decoded)
	}
	switch {
	case source.err != nil:
		return fmt.Errorf("reading %s: %w", name, source.err)
	case decoded.err != nil || errors.Is(err, snapshot.ErrBad):
		return final(fmt.Errorf("%s is damaged: checksum mismatch (%w)", name, err))
	case err == nil && !want.unlisted && (plain.bytes != want.Bytes || plain.sha256() != want.SHA256):
		return notTheFile
	}
	return err
}

// watched remembers its Reader's failure, which tells damage from a broken connection.
type watched struct {
	io.Reader
	err error
}

func (w *watched) Read(b []byte) (int, error) {
	n, err := w.Reader.Read(b)
	if err != nil && err != io.EOF {
		w.err = err
	}
	return n, err
}

// tally measures bytes as they pass.
type tally struct {
	bytes int64
	sum   hash.Hash // may be nil
}

func (t *tally) Write(b []byte) (int, error) {
	if t.bytes += int64(len(b)); t.sum != nil {
		t.sum.Write(b)
	}
	return len(b), nil
}

func (t *tally) sha256() string { return hex.EncodeToString(t.sum.Sum(nil)) }
