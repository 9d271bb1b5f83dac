package command

import (
	"bytes"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
)

func TestATransferNeedsItsUnclaimedKeys(t *testing.T) {
	const (
		gives = "4 GIVE {a}:w:t2 {b}:w:t2 1"
		takes = "4 GIVE {b}:w:t2 {a}:w:t2 1"
		logs  = gives + " 5 XADD {a}:log:t2 * n 1"
	)
	for _, c := range []struct {
		rules, steps string
		want         error
	}{
		{"~*:t2", gives, errUnclaimedKey},
		{"~*:t2", takes, errUnclaimedKey},
		{"~*:t2 ~{a}:w:*", logs, errUnclaimedKey},
		{"~*:t2 %W~{a}*", gives, errUnclaimedKey},
		{"~*:t2 %R~{a}*", gives, errUnclaimedKey},
		{"~*:t2 ~*[:*", gives, errUnclaimedKey},
		{"~*:t2 ~*:", gives, errUnclaimedKey},
		{"~{a}* ~{b}:w:t2", logs, nil},
		{"~{[a-z]}:*", logs, nil},
		{"~{*}:w:t2 ~{*}:w:t2:unclaimed:* ~{a}:ban", "5 REQUIRE EQ 0 EXISTS {a}:ban " + gives, nil},
		{"%W~{a}* ~{b}*", takes, nil},
	} {
		user, err := acl.Limited("u", c.rules+" +@all")
		if err != nil {
			t.Fatal(err)
		}
		var r Request
		words := bytes.Fields([]byte("TRANSFER {a}:w:t2 x:t2 " + c.steps))
		if err := r.Parse(words); err != nil {
			t.Fatal(c.steps, err)
		}
		r.SetUser(user)
		if got := r.Permit(words); got != c.want {
			t.Errorf("%s: %s gets %v", c.rules, c.steps, got)
		}
	}
}
