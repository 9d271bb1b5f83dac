package operator

import (
	"bytes"

	"github.com/tallow-arcade/picket/internal/model/kv"
)

// ReportedKey is never stored. Each removal of a field has one report.
var ReportedKey = []byte{kv.SpaceChain, 'y'}

// IsReport reports whether an effect tells a chain that the restore of a tag has listed one of its transfers (B3).
func IsReport(op kv.Op) bool { return op.Kind == kv.Delete && bytes.Equal(op.Key, ReportedKey) }

// areReports checks bytes from outside this process.
func areReports(rows kv.Batch) bool {
	if !rows.Valid() {
		return false
	}
	for op := range rows.Ops() {
		if !IsReport(op) {
			return false
		}
	}
	return true
}
