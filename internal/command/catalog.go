package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"

	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The catalog is one value with all the cluster's functions: see package server/functions. It is stored as the receipt
// of the empty request ID, which no client can send. So it moves with its slot, and backups have it, but no scan or feed shows it.

// CatalogSlot is the slot whose chain stores the catalog.
const CatalogSlot view.Slot = 0

// Only nodes may send these.
const (
	// GetCatalogName takes a version. It replies with an array that has the catalog, or is empty if that is its version.
	GetCatalogName = "picket.getcatalog"
	// SetCatalogName takes a version and a new catalog. It replies OK, or with a null if the stored one has another version.
	SetCatalogName = "picket.setcatalog"
)

var (
	getCatalogSpec = spec{name: GetCatalogName, args: "v", single: getCatalog}
	setCatalogSpec = spec{name: SetCatalogName, args: "vv", write: true, single: setCatalog}

	catalogKey   = appendReceiptKey(nil, CatalogSlot, nil)
	catalogField = []byte{'c'}
)

// CatalogVersion returns the version of a catalog, which is empty until the first is stored.
func CatalogVersion(catalog []byte) []byte {
	if len(catalog) == 0 {
		return nil
	}
	sum := sha256.Sum256(catalog)
	return hex.AppendEncode(nil, sum[:])
}

func (r *Request) parseCatalog(s *spec, args [][]byte) error {
	if err := r.parsePlain(s, args); err != nil {
		return err
	} else if s.write && len(args[1]) <= digestLen { // ValidRows would refuse it.
		return errSyntax
	}
	r.slot, r.keys = CatalogSlot, append(r.keys, catalogKey)
	return nil
}

func (r *Request) isOfCatalog() bool {
	return r.plain.spec == &getCatalogSpec || r.plain.spec == &setCatalogSpec
}

func (x *execution) hasCatalog(version []byte) bool {
	stored, _ := x.state.Get(catalogKey, nil)
	return bytes.Equal(stored, version)
}

func getCatalog(x *execution, c call) result {
	if x.hasCatalog(c.args[0]) {
		return arrayOf()
	}
	catalog, _ := x.state.Get(catalogKey, catalogField)
	return arrayOf(bulk(catalog))
}

func setCatalog(x *execution, c call) result {
	if !x.hasCatalog(c.args[0]) {
		return null
	}
	x.change(kv.Put, catalogKey, nil, CatalogVersion(c.args[1]))
	x.change(kv.Put, catalogKey, catalogField, c.args[1])
	return okay
}
