package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"filippo.io/age"
	"gocloud.dev/gcerrors"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// A backup's files are:
//
//	manifest.json                  a Manifest
//	chain-00007.snapshot           a chain's state at some position
//	changes/00007/FROM-TO          the entries that lead on from there
//	cuts/0000000001.json           a Cut that the archive has added
//	count/0000000001               empty, and says that there are at least so many cuts
//	count/0000000001-recent        the same for the next
//	recent/000000000001            all chains' changes in a second or so, until a cut has them
//	backup-under-way               the claim of the command that is yet to write the manifest
//	unfinished                     empty, and says that the next backup here may carry this one on
//	chain-00007.snapshot.json      a snapshotNote, until there is a manifest
//
// The second and third are both streams of package snapshot. In a file of changes, each chunk is one entry's effects.

// FormatVersion changes when a release could misread an older one's backup.
const FormatVersion = 4

// unmovedFormat is that of a backup with no Layout, which format 4 added.
const unmovedFormat = 3

// oldestFormat is the first that this release restores. Format 2 added new kinds of rows, and 3 cuts and compression.
const oldestFormat = 1

const manifestName = "manifest.json"

// Manifest describes a backup. It is written last, so a folder without one is no backup.
type Manifest struct {
	Version int `json:"version"`
	// Began is on the command's clock. The backup has every write acknowledged before it.
	Began    time.Time `json:"began"`
	Finished time.Time `json:"finished"`
	// CutAt is just after the instant at which all chains are. It is zero if there is no such instant.
	CutAt     time.Time `json:"cut_at,omitzero"`
	Encrypted bool      `json:"encrypted,omitempty"`
	// Skew is how far the cluster's time was ahead of CutAt, which is on the command's clock, if they disagreed.
	Skew time.Duration `json:"skew,omitempty"`
	// Archived says that an archive has taken it, and had begun its count by then. Earlier releases do not say.
	Archived bool `json:"archived,omitempty"`
	// Keys name those to which it is encrypted. Earlier releases do not say.
	Keys     []string      `json:"keys,omitempty"`
	Settings view.Settings `json:"settings"`
	Chains   []ChainFiles  `json:"chains"` // indexed by ChainID
	// Layout has the chains' slots at the cut. It is nil if none had ever moved. A chain's files may have rows of other slots too.
	Layout view.Layout `json:"layout,omitempty"`
}

// keyNames hashes the keys, which are long.
func keyNames(recipients []age.Recipient) (names []string) {
	for _, key := range recipients {
		sum := sha256.Sum256(fmt.Append(nil, key))
		names = append(names, hex.EncodeToString(sum[:8]))
	}
	return names
}

// File describes a snapshot, or some changes. Position is where it leaves the chain.
type File struct {
	From     view.Position `json:"from,omitzero"`
	Position view.Position `json:"position"`
	// FromStart marks the first changes of a chain that a split has made. It needs no snapshot.
	FromStart bool `json:"from_start,omitempty"`
	// Try counts the files with the same ends that were there before it, such as a killed archive leaves. In a later snapshot it is a time.
	Try int `json:"try,omitempty"`
	// NoErasure says that none of the changes erases a player, so that a search for those can pass over them. Earlier releases do not say.
	NoErasure bool `json:"no_erasure,omitempty"`
	Content
}

// ChainFiles describes one chain's snapshot, and the changes that bring it to the cut.
type ChainFiles struct {
	File
	Changes []File `json:"changes,omitempty"`
	// Missing says why a partial backup has no file for this chain.
	Missing string `json:"missing,omitempty"`
	// Retired says that it had given its slots away before the backup began.
	Retired bool `json:"retired,omitempty"`
}

func snapshotName(id view.ChainID, f File) string {
	return f.numbered(fmt.Sprintf("chain-%05d.snapshot", id))
}

func changesFolder(id view.ChainID) string { return fmt.Sprintf("changes/%05d/", id) }

func changesName(id view.ChainID, f File) string {
	return f.numbered(fmt.Sprintf("%s%d-%d", changesFolder(id), f.From.Seq, f.Position.Seq))
}

func (f File) isSnapshot() bool { return f.From == view.Position{} && !f.FromStart }

func (f File) numbered(name string) string {
	if f.Try > 0 {
		return fmt.Sprint(name, ".", f.Try)
	}
	return name
}

// files returns the snapshot, if there is one, and then the changes.
func (c ChainFiles) files() []File {
	if c.SHA256 == "" {
		return c.Changes
	}
	return slices.Concat([]File{c.File}, c.Changes)
}

// wasDropped reports whether a cut has taken the chain for gone, so that the files lack the rows that it had then.
func (c ChainFiles) wasDropped() bool { return c.SHA256 == "" && c.Position != view.Position{} }

func (c ChainFiles) end() view.Position {
	if len(c.Changes) == 0 {
		return c.Position
	}
	return c.Changes[len(c.Changes)-1].Position
}

// end returns where a chain is at the backup's cut. One that was made later is at its start.
func (m *Manifest) end(id view.ChainID) view.Position {
	if int(id) >= len(m.Chains) {
		return view.Position{}
	}
	return m.Chains[id].end()
}

// widen lists so many chains at least. Those that it adds have no files.
func (m *Manifest) widen(ids int) {
	if more := ids - len(m.Chains); more > 0 {
		m.Layout = m.layout()
		m.Chains = append(m.Chains, make([]ChainFiles, more)...)
	}
}

// Size is that of all the chain's files, before compression.
func (c ChainFiles) Size() (total int64) {
	for _, file := range c.files() {
		total += file.Bytes
	}
	return total
}

// asOf is the cluster's time at the backup's instant, by which keys had expired.
func (m *Manifest) asOf() time.Time { return m.instant().Add(m.Skew) }

// instant names the backup's instant, as --to takes it. Only Began is a time before which it surely lacks no write.
func (m *Manifest) instant() time.Time {
	if m.CutAt.IsZero() {
		return m.Began
	}
	return m.CutAt
}

// ID names the backup by its content.
func (m *Manifest) ID() string {
	sum := sha256.New()
	for _, chain := range m.Chains {
		for _, file := range chain.files() {
			sum.Write([]byte(file.SHA256))
		}
	}
	return hex.EncodeToString(sum.Sum(nil)[:8])
}

// Bytes is the size of all the chains' files, before compression and after.
func (m *Manifest) Bytes() (plain, stored int64) {
	for _, chain := range m.Chains {
		for _, file := range chain.files() {
			plain, stored = plain+file.Bytes, stored+file.storedBytes()
		}
	}
	return plain, stored
}

func (f File) storedBytes() int64 {
	if f.Stored == 0 {
		return f.Bytes
	}
	return f.Stored
}

// Missing lists the chains that a partial backup lacks.
func (m *Manifest) Missing() (chains []view.ChainID) {
	for id, file := range m.Chains {
		if file.Missing != "" {
			chains = append(chains, view.ChainID(id))
		}
	}
	return chains
}

func (s *storage) manifest(ctx context.Context) (*Manifest, error) {
	m := new(Manifest)
	switch err := s.getJSON(ctx, manifestName, m); {
	case gcerrors.Code(err) == gcerrors.NotFound:
		return nil, fmt.Errorf("%s has no %s, so it is not a backup, or one that never finished", s.location, manifestName)
	case err != nil && m.Version <= FormatVersion: // A later format may have another kind of checksum.
		return nil, err
	case m.Version < oldestFormat || m.Version > FormatVersion:
		return nil, fmt.Errorf("%s has version %d and this release reads %d to %d; use the release that wrote it", manifestName, m.Version, oldestFormat, FormatVersion)
	case m.Layout != nil && !isWhole(m.Layout, len(m.Chains)):
		return nil, fmt.Errorf("%s is damaged: it does not give every slot to one chain", manifestName)
	case m.Layout == nil && (len(m.Chains) != m.Settings.Chains || len(m.Chains) == 0):
		return nil, fmt.Errorf("%s is damaged: it lists %d of %d chains", manifestName, len(m.Chains), m.Settings.Chains)
	}
	return m, nil
}
