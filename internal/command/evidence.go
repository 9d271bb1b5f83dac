package command

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

// unknownSteps is the witness for OUTCOME and the feed. They have only a receipt, which does not say what read found
// its evidence. So they show that only to a user who may send every read.
type unknownSteps struct{}

func (unknownSteps) showsEvidenceTo(user *acl.User) bool { return user.MayReadEveryType() }

// PageFor returns a page of the feed without the evidence that the user may not see. The reader's own node
// calls it, since the member that made the page knows only the reader's keys.
func PageFor(user *acl.User, page []byte, raw bool) []byte {
	if !user.HasRules() || !raw && !bytes.Contains(page, []byte(evidenceMark)) || (unknownSteps{}).showsEvidenceTo(user) {
		return page
	}
	out, _ := appendWithoutEvidence(make([]byte, 0, len(page)), page, make([]int64, 0, 8), raw)
	return out
}

// appendWithoutEvidence copies one value of a page. The path has its index in each array around it.
func appendWithoutEvidence(out, in []byte, path []int64, raw bool) (_, rest []byte) {
	const entries, requests, outcome, effects = 1, 2, 1, 4
	line, rest, _ := bytes.Cut(in, []byte("\r\n"))
	size, _ := parseInt(line[1:])
	if line[0] == '$' && size >= 0 {
		text := rest[:size]
		if len(path) == 5 && slices.Equal(path, []int64{entries, path[1], requests, path[3], outcome}) {
			text, _ = cutEvidence(text)
		} else if raw && len(path) == 3 && path[0] == entries && path[2] == effects {
			text = onlyData(text)
		}
		return AppendBulk(out, text), rest[size+2:]
	}
	out = append(out, in[:len(line)+2]...)
	for i := int64(0); line[0] == '*' && i < size; i++ {
		out, rest = appendWithoutEvidence(out, rest, append(path, i), raw)
	}
	return out, rest
}

// onlyData returns the changes to users' keys. Receipts and the rows of transfers hold replies and evidence.
// The rows that a move copies are no changes: they may be far older than the feed.
func onlyData(effects kv.Batch) (data kv.Batch) {
	if MovesRows(effects) {
		return nil
	}
	for op := range effects.Ops() {
		if op.Key[0] == kv.SpaceData {
			data.Add(op)
		}
	}
	return data
}
