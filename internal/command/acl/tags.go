package acl

import (
	"bytes"
	"errors"
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// An erasure goes by hash tag, and a tag whose keys have gone does not say whose it was. So the feed can tell
// a tenant of its own erasures, and of no other's, only if its patterns say which tags are its own.

// errFeedNeedsTags is the reply to a tenant for whom knowTheirTags is false.
var errFeedNeedsTags = errors.New("NOPERM the feed could not tell this user of erasures; " +
	"each pattern that it may read must start with its hash tags' prefix, as in ~{t1:*")

// tags returns the tag of the pattern's keys, or with open what their tags start with. It is nil if they have none.
func (p *pattern) tags() (tag []byte, open, known bool) {
	rest := string(p.glob[len(p.prefix):])
	if tag := view.TagOf([]byte(p.prefix)); tag != nil || rest == "" {
		return tag, false, true
	}
	start, startsTag := strings.CutPrefix(p.prefix, "{")
	return []byte(start), true, startsTag && !strings.Contains(start, "}") && (rest == "*" || strings.HasPrefix(rest, "*}"))
}

// knowTheirTags reports whether the patterns say which tags the readable keys can have.
func (k *Keys) knowTheirTags() bool {
	return k.AllowAll("", Read) || !k.anyPattern(func(p *pattern) bool {
		_, _, known := p.tags()
		return p.access&Read != 0 && !known
	})
}

// MayReadInTag reports whether a pattern says that a readable key can have the tag.
func (k *Keys) MayReadInTag(tag []byte) bool {
	return k.AllowAll("", Read) || k.anyPattern(func(p *pattern) bool {
		own, open, known := p.tags()
		return p.access&Read != 0 && known && (open && bytes.HasPrefix(tag, own) || bytes.Equal(tag, own))
	})
}
