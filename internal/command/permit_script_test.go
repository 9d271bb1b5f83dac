package command

import (
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestAScriptCanAskWhatItsUserMayRun(t *testing.T) {
	user, err := acl.Limited("u", "~x* %R~r* +eval +set +get +mset +ping")
	if err != nil {
		t.Fatal(err)
	}
	const yes, no = ":1\r\n", "$-1\r\n"
	for asked, want := range map[string]string{
		"SET xx 1": yes, "get r1": yes, "ping": yes, "set xy 1": yes, "mset x{a} 1 xb{a} 2": yes,
		"hset xx f 1": no, "set yy 1": no, "set r1 1": no, "time": no, "mset x{a} 1 y{a} 2": no,
		"nothing xx": "-ERR Invalid command passed", "set": "-ERR wrong number", "": "-ERR Please specify",
	} {
		var r Request
		if err := r.Parse(toArgs(append([]string{"EVAL", "return redis.acl_check_cmd(unpack(ARGV))", "1", "xx"}, strings.Fields(asked)...)...)); err != nil {
			t.Fatal(err)
		}
		r.SetUser(user)
		effects, reply := r.Execute(kv.NewMemory(), kv.Turn{Time: 1000, Format: format.Known.Newest, Chains: 1}, RESP2, nil)
		if !strings.HasPrefix(string(reply), want) || len(effects) > 0 {
			t.Errorf("%s: got %q and %d bytes of effects, want %q", asked, reply, len(effects), want)
		}
	}
}
