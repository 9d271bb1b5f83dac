package command

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallow-arcade/picket/internal/model/record"
)

func TestAPackedKeyIsListedAsItIsFieldByField(t *testing.T) {
	text := rapid.OneOf(rapid.SliceOfN(rapid.Byte(), 0, tiny+2), rapid.SliceOfN(rapid.Byte(), tiny-1, tiny+1), rapid.SliceOfN(rapid.Byte(), 120, 130))
	rapid.Check(t, func(t *rapid.T) {
		show := rapid.SampledFrom([]parts{onlyNames, onlyValues, namesAndValues}).Draw(t, "parts")
		whole, want := record.NewWhole(nil), []byte("*0\r\n")
		for place := range rapid.Uint64Range(0, 30).Draw(t, "members") {
			field := append(appendMemberPlace(nil, typeHash, place), text.Draw(t, "name")...)
			value := text.Draw(t, "value")
			whole, want = whole.Add(field, value), show.append(want, field, value)
		}
		if rapid.Bool().Draw(t, "another type follows") {
			whole = whole.Add(appendMember(nil, typeSet, []byte("x")), make([]byte, tiny))
		}
		out := append(make([]byte, 0, rapid.IntRange(0, 4*tinyRoom).Draw(t, "room")), "*0\r\n"...)
		if got := show.appendPacked(out, whole[:len(whole):len(whole)].Fields().Packed(), typeHash); !bytes.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}

func TestEveryCommandIsFoundInAnyCaseAndNoOther(t *testing.T) {
	for i := range specs {
		s := &specs[i]
		if lookup([]byte(s.name)) != s || lookup([]byte(strings.ToUpper(s.name))) != s || lookup([]byte(s.name+"\x00")) != nil {
			t.Errorf("%s is looked up wrongly", s.name)
		}
	}
	if lookup(nil) != nil {
		t.Error("the empty name is a command")
	}
}
