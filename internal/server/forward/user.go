package forward

import (
	"fmt"

	"github.com/tallow-arcade/picket/internal/command/acl"
)

// A request's user may follow its note, as one word with the name and the rules.
// The rules come along since two nodes' users files differ while a change is being rolled out.

// userMark starts that word, and no note or command.
const userMark = 0x1f

// WithUser returns a request with its user before it.
func WithUser(user *acl.User, words [][]byte) [][]byte {
	word := append(append(make([]byte, 0, 1+len(user.String())), userMark), user.String()...)
	return append(append(make([][]byte, 0, 1+len(words)), word), words...)
}

// Users are those that a link has lately named. The zero value is empty.
type Users struct{ byWord map[string]*acl.User }

// Cut takes the user, if any, off a request.
func (us *Users) Cut(words [][]byte) (user *acl.User, rest [][]byte, err error) {
	const kept = 4096
	if len(words) < 2 || len(words[0]) == 0 || words[0][0] != userMark {
		return nil, words, nil
	}
	if user = us.byWord[string(words[0])]; user != nil {
		return user, words[1:], nil
	}
	if user, err = acl.Parse(string(words[0][1:])); err != nil {
		return nil, nil, fmt.Errorf("NOPERM the chain's node cannot read this user's rules: %w", err)
	}
	if us.byWord == nil || len(us.byWord) == kept {
		us.byWord = map[string]*acl.User{}
	}
	us.byWord[string(words[0])] = user
	return user, words[1:], nil
}
