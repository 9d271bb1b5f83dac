package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"filippo.io/age"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/klauspost/compress/zstd"
	"gocloud.dev/blob"
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/s3blob" // for s3:// locations
	"gocloud.dev/gcerrors"

	"github.com/tallow-arcade/picket/internal/store/snapshot"
	"github.com/tallow-arcade/picket/internal/sys/durable"
	"github.com/tallow-arcade/picket/internal/sys/wait"
)

// storage is the folder, or the part of a bucket, that holds one backup and its archive.
type storage struct {
	*blob.Bucket
	location string
	folder   bool
	// begun says that the location has held a backup, finished or not, since it was opened.
	begun bool
}

// openStorage takes a folder's path, or s3://bucket/prefix?options.
func openStorage(ctx context.Context, location string, create bool) (*storage, error) {
	if !strings.Contains(location, "://") && !strings.HasPrefix(strings.ToLower(location), "s3:") {
		bucket, err := fileblob.OpenBucket(location, &fileblob.Options{CreateDir: create, DirFileMode: 0o700, NoTempDir: true, Metadata: fileblob.MetadataDontWrite})
		return &storage{Bucket: bucket, location: location, folder: true}, err
	}
	u, err := url.Parse(location)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.Fragment != "" {
		return nil, fmt.Errorf("%s is neither a folder nor like s3://bucket/prefix", location)
	}
	prefix := strings.Trim(u.Path, "/")
	u.Path = ""
	bucket, err := blob.OpenBucket(ctx, u.String())
	if err != nil {
		return nil, err
	} else if prefix != "" {
		bucket = blob.PrefixedBucket(bucket, prefix+"/")
	}
	s, silence := &storage{Bucket: bucket, location: location}, readingSilence
	if create {
		silence = writingSilence
	}
	if s.giveUpAfter(silence); !create {
		s.rideOutTrouble()
	}
	return s, nil
}

// list returns what is directly in a folder, whose name is empty or ends in a slash. The names are without that.
// It does not use fileblob's listing, which passes over links and whatever it cannot read.
func (s *storage) list(ctx context.Context, folder string) (objects []blob.ListObject, _ error) {
	if s.folder {
		return listFolder(filepath.Join(s.location, folder))
	}
	for spell := new(brokenSpell); ; {
		objects, err := s.listBucket(ctx, folder)
		if !errors.Is(err, io.ErrUnexpectedEOF) || !spell.mayAskAgain(ctx, err) { // S3's client retries the other failures.
			return objects, err
		}
	}
}

func (s *storage) listBucket(ctx context.Context, folder string) (objects []blob.ListObject, _ error) {
	for listing := s.List(&blob.ListOptions{Prefix: folder, Delimiter: "/"}); ; {
		object, err := listing.Next(ctx)
		if err == io.EOF {
			return objects, nil
		} else if err != nil {
			return nil, unreadError{err}
		}
		if object.Key = strings.Trim(strings.TrimPrefix(object.Key, folder), "/"); object.Key != "" {
			objects = append(objects, *object)
		}
	}
}

func listFolder(dir string) (objects []blob.ListObject, _ error) {
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) { // A link that leads nowhere is an error.
		return nil, nil
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		objects = append(objects, blob.ListObject{Key: entry.Name(), IsDir: entry.IsDir()})
	}
	return objects, err
}

// numbered returns, in order, the numbers of a folder's files that are named by a number and a suffix. A crash may have left half a file besides.
func (s *storage) numbered(ctx context.Context, folder, suffix string) (numbers []int64, _ error) {
	objects, err := s.list(ctx, folder)
	if err != nil {
		return nil, fmt.Errorf("listing %s: %w", folder, err)
	}
	for _, object := range objects {
		digits, found := strings.CutSuffix(object.Key, suffix)
		if number, err := strconv.ParseInt(digits, 10, 64); found && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// isEmpty reports whether a folder has no file, apart from claims. A disk of its own has a lost+found.
func (s *storage) isEmpty(ctx context.Context, folder string) (bool, error) {
	objects, err := s.list(ctx, folder)
	if err != nil {
		return false, err
	}
	for _, object := range objects {
		switch {
		case object.Key == "lost+found", object.Key == claimName, strings.HasPrefix(object.Key, claimName+"."):
		case !object.IsDir:
			return false, nil
		default:
			if empty, err := s.isEmpty(ctx, folder+object.Key+"/"); !empty {
				return false, err
			}
		}
	}
	return true, nil
}

const claimName, claimLasts = "backup-under-way", time.Minute

// claim keeps a free location from every other backup, until release is called.
func (s *storage) claim(ctx context.Context) (release func(), _ error) {
	expectFree := func() error {
		free, err := s.isFree(ctx)
		if err == nil && !free {
			err = fmt.Errorf("%s is not empty, and a backup never overwrites; choose a new folder", s.location)
		}
		return err
	}
	if err := expectFree(); err != nil {
		return nil, err
	}
	token := rand.Text()
	err := s.put(ctx, claimName, func(w io.Writer) error {
		_, err := io.WriteString(w, token)
		return err
	})
	if err != nil && !errors.Is(err, errExists) {
		return nil, err
	}
	holder, unread := s.ReadAll(ctx, claimName) // Not every storage refuses to overwrite, and not every writer may read.
	if taken := err != nil || unread == nil && string(holder) != token; taken && !s.claimIsOld(ctx) {
		return nil, fmt.Errorf("another backup is being written to %s, or was killed there a moment ago, and a backup never overwrites; choose a new folder, or carry that one on in a minute", s.location)
	}
	holding, stop := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renew := func() { s.WriteAll(holding, claimName, []byte(token), nil) }
	if err != nil { // It has taken an old claim over.
		renew()
	}
	renewal.Go(func() {
		for wait.Sleep(holding, claimLasts/4) {
			renew()
		}
	})
	release = func() {
		stop()
		renewal.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		s.Delete(ctx, claimName) // One that stays does a finished backup no harm.
	}
	if err := expectFree(); err != nil { // Another may have come and gone since the first look.
		release()
		return nil, err
	}
	return release, nil
}

// claimIsOld lets a backup that was killed be carried on. If its holder is only slow,
// one of the two will find a name taken, and fail.
func (s *storage) claimIsOld(ctx context.Context) bool {
	claim, err := s.Attributes(ctx, claimName)
	return err == nil && time.Since(claim.ModTime) > claimLasts
}

var errExists = &refusal{Why: "it exists, and no file of a backup is ever overwritten", Final: true}

// expectBackup fails while the folder's disk is not mounted. A file would then go to a new folder beneath the mount point.
func (s *storage) expectBackup() error {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(s.location, name))
		return err == nil
	}
	if !s.folder || !s.begun || has(unfinishedName) || has(manifestName) { // The first is deleted only once the second is there.
		return nil
	}
	return final(fmt.Errorf("%s no longer shows the backup's files; see whether its disk is mounted", s.location))
}

// put makes a new object appear whole or not at all, and returns once it would outlast a power cut.
// Errors of the storage itself are final, since another node would not help.
func (s *storage) put(ctx context.Context, name string, fill func(io.Writer) error) error {
	if err := s.expectBackup(); err != nil {
		return err
	}
	ctx, discard := context.WithCancel(ctx)
	defer discard()
	var file *os.File // fileblob neither syncs its files nor keeps them private.
	w, err := s.NewWriter(ctx, name, &blob.WriterOptions{ContentType: "application/octet-stream", IfNotExist: true,
		BeforeWrite: func(as func(any) bool) error {
			if as(&file) {
				return file.Chmod(0o600)
			} else if uploader := (*transfermanager.Client)(nil); as(&uploader) {
				*uploader = *s.uploader()
			}
			return nil
		}})
	if err != nil {
		return final(err)
	}
	sent := tally{sum: sha256.New()}
	buffered := bufio.NewWriterSize(io.MultiWriter(finalErrors{w}, &sent), snapshot.ChunkBytes)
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
	if file != nil {
		// fileblob looks and then renames, so two processes may both succeed. A link is one step, if the file system has them.
		if linked := os.Link(file.Name(), filepath.Join(s.location, name)); linked == nil || errors.Is(linked, fs.ErrExist) {
			publish = func() error { discard(); w.Close(); return linked }
		}
	}
	if err = publish(); err != nil && !s.folder && s.holds(ctx, name, sent) { // S3's client sends it again if the answer is lost.
		return nil
	} else if errors.Is(err, fs.ErrExist) || gcerrors.Code(err) == gcerrors.FailedPrecondition {
		return errors.Join(fmt.Errorf("%s: %w", name, errExists), s.syncFolders(name))
	} else if err := errors.Join(err, s.syncFolders(name)); err != nil {
		return final(err)
	}
	return s.expectBackup()
}

// holds reports whether an object is known to have just the bytes that were sent.
func (s *storage) holds(ctx context.Context, name string, sent tally) bool {
	stored := tally{sum: sha256.New()}
	return s.Download(ctx, name, &stored, nil) == nil && stored.hex() == sent.hex()
}

func (s *storage) syncFolders(name string) (err error) {
	for s.folder && name != "." && err == nil {
		name = path.Dir(name)
		err = durable.SyncDir(filepath.Join(s.location, name))
	}
	if s.folder && err == nil {
		err = durable.SyncDir(s.location + "/..") // Join would give the parent of a link.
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

// A JSON file's last field is the SHA-256 of the text before it.
const sumField = `,"checksum":"`

func withSum(text []byte) []byte {
	return fmt.Appendf(slices.Clip(text), "%s%x\"}\n", sumField, sha256.Sum256(text))
}

func (s *storage) putJSON(ctx context.Context, name string, object any) error {
	encoded, err := json.Marshal(object)
	if err != nil {
		return err
	}
	return s.put(ctx, name, func(w io.Writer) error {
		_, err := w.Write(withSum(bytes.TrimSuffix(encoded, []byte("}"))))
		return err
	})
}

func (s *storage) getJSON(ctx context.Context, name string, object any) error {
	file, err := s.open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	if err = json.Unmarshal(encoded, object); err == nil {
		err = checkJSON(encoded, object)
	}
	if err != nil {
		return fmt.Errorf("%s is damaged: %w", name, err)
	}
	return nil
}

func checkJSON(encoded []byte, object any) error {
	end := bytes.LastIndex(encoded, []byte(sumField))
	if end < 0 { // An earlier release wrote it, or else the damage is in that field's name.
		strict := json.NewDecoder(bytes.NewReader(encoded))
		strict.DisallowUnknownFields()
		return strict.Decode(object)
	} else if !bytes.Equal(encoded, withSum(encoded[:end])) {
		return errors.New("checksum mismatch")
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
	// StoredCRC is of those bytes, some of which can change and leave the stream as it was. Earlier releases have none.
	StoredCRC string `json:"stored_crc,omitempty"`
	// unlisted says that nothing is known of it, so zstd's own checksum must do.
	unlisted bool
}

// putStream compresses what fill writes, and encrypts it if there are recipients.
func (s *storage) putStream(ctx context.Context, name string, recipients []age.Recipient, fill func(io.Writer) error) (Content, error) {
	plain, stored := tally{sum: sha256.New()}, tally{sum: crc32.NewIEEE()}
	err := s.put(ctx, name, func(w io.Writer) (err error) {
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
	return Content{Bytes: plain.bytes, SHA256: plain.hex(), Stored: stored.bytes, StoredCRC: stored.hex()}, err
}

// getStream gives use the stream, and then proves that it was the one described. With no identities it must not be encrypted.
func (s *storage) getStream(ctx context.Context, name string, want Content, identities []age.Identity, use func(io.Reader) error) error {
	object, err := s.open(ctx, name)
	if err != nil {
		return final(err)
	}
	defer object.Close()
	notTheFile := final(fmt.Errorf("%s is not the file that the backup describes", name))
	if object.size < max(want.Stored, 1) {
		return final(fmt.Errorf("%s is damaged: it is cut short", name))
	} else if want.Stored > 0 && object.size > want.Stored {
		return notTheFile
	}

	stored := tally{sum: crc32.NewIEEE()}
	source := &watched{Reader: io.TeeReader(object, &stored)}
	stream := io.Reader(bufio.NewReaderSize(source, snapshot.ChunkBytes))
	if len(identities) > 0 {
		if stream, err = age.Decrypt(stream, identities...); source.err != nil {
			return fmt.Errorf("reading %s: %w", name, source.err)
		} else if err != nil {
			return final(fmt.Errorf("%s cannot be decrypted: %w", name, err))
		}
	}
	if want.Stored > 0 || want.unlisted {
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
	case err == nil && !want.unlisted && (plain.bytes != want.Bytes || plain.hex() != want.SHA256):
		return notTheFile
	case err == nil && want.StoredCRC != "" && stored.hex() != want.StoredCRC:
		return final(fmt.Errorf("%s is damaged: checksum mismatch", name))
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
	sum   hash.Hash
}

func (t *tally) Write(b []byte) (int, error) {
	t.bytes += int64(len(b))
	return t.sum.Write(b)
}

func (t *tally) hex() string { return hex.EncodeToString(t.sum.Sum(nil)) }
