package command

import (
	"bytes"
	"slices"

	"github.com/tallow-arcade/picket/internal/acl"
)

// unknownSteps is the witness for OUTCOME and the feed. They have only a receipt, which does not say what read found
// its evidence. So they show that only to a user who may send every read.
type unknownSteps struct{}

func (unknownSteps) showsEvidenceTo(user *acl.User) bool { return user.MayReadEveryType() }

// PageFor returns a page of the feed without the evidence that the user may not see. The reader's own node
// calls it, since the member that made the page knows only the reader's keys.
func PageFor(user *acl.User, page []byte) []byte {
	if !user.HasRules() || !bytes.Contains(page, []byte(evidenceMark)) || (unknownSteps{}).showsEvidenceTo(user) {
		return page
	}
	out, _ := appendWithoutEvidence(make([]byte, 0, len(page)), page, make([]int64, 0, 8))
	return out
}

// appendWithoutEvidence copies one value of a page. The path has its index in each array around it.
func appendWithoutEvidence(out, in []byte, path []int64) (_, rest []byte) {
	const entries, requests, outcome = 1, 2, 1
	line, rest, _ := bytes.Cut(in, []byte("\r\n"))
	size, _ := parseInt(line[1:])
	if line[0] == '$' && size >= 0 {
		text := rest[:size]
		if len(path) == 5 && slices.Equal(path, []int64{entries, path[1], requests, path[3], outcome}) {
			text, _ = cutEvidence(text)
		}
		return AppendBulk(out, text), rest[size+2:]
	}
	out = append(out, in[:len(line)+2]...)
	for i := int64(0); line[0] == '*' && i < size; i++ {
		out, rest = appendWithoutEvidence(out, rest, append(path, i))
	}
	return out, rest
}
