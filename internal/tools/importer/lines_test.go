package importer

import (
	"errors"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallow-arcade/picket/internal/tools/jsonline"
)

const exported = `["PEXPIREAT","é","4000000000000"]
["SET","é",{"base64":"/wA="}]
["HSET","items","sword","1"]
["SADD",{"base64":"/g=="},"a","\ufffd"]
["ZADD","board","-inf","ann",0.1,"bob"]
["XADD","log","10-0","b","1","a","2"]
["XADD","log","9-0","b","1"]
["XADD","empty","MAXLEN","0","7-0","",""]
["hset","items","rental",9007199254740993]
["HPEXPIREAT","items","4000000000001","FIELDS","1","rental"]
`

func TestLinesAreReadHoweverTheyWereSaved(t *testing.T) {
	s := newSides(t)
	s.run(s.redis, "SET é \xff\x00 PXAT 4000000000000", "HSET items sword 1 rental 9007199254740993", "SADD \xfe a \ufffd", "ZADD board -inf ann 0.1 bob",
		"XADD log 9-0 b 1", "XADD log 10-0 b 1 a 2", "XADD empty MAXLEN 0 7-0 a 1")
	want := s.dump(s.redis)
	windows := strings.ReplaceAll(exported, "\n", " \r\n\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	for _, text := range []string{strings.TrimSpace(exported), "\ufeff" + windows, wide} {
		result, err := Load(t.Context(), s.Options, strings.NewReader(text))
		must(t, err)
		s.expectInPicket(want)
		if at := s.picket.HPExpireTime(t.Context(), "items", "rental", "sword").Val(); result.Counts != (Counts{Copied: 6}) || at[0] != 4000000000001 || at[1] != -1 {
			t.Errorf("got %+v, and the fields' deadlines are %v", result.Counts, at)
		}
		for key := range want {
			must(t, s.picket.Del(t.Context(), key).Err())
		}
	}

	for _, bad := range []string{`["SET","a"`, `["SET","a",null]`, `{"a":1}`, `["SET","a","` + "\xe9" + `"]`, `["SET","a","\ud800"]`, `["DEL","a","b"]`,
		`["SET","items","1"]`, `["HSET","items","sword","2"]`, `["PEXPIREAT","a","5"]`, `["ZADD","a","nan","b"]`, `["XADD","a","*","b","c"]`} {
		if _, err := Load(t.Context(), s.Options, strings.NewReader(exported+bad)); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "line 11") {
			t.Errorf("%s gives %v", bad, err)
		}
	}
	if _, err := Load(t.Context(), s.Options, strings.NewReader("")); !errors.As(err, new(Refusal)) {
		t.Errorf("an empty file gives %v", err)
	}
	s.expectInPicket(nil)
}

func TestAFileThatIsCutShortOrDamagedIsRefusedWithTheCause(t *testing.T) {
	s := newSides(t)
	var export strings.Builder
	w := jsonline.Writer{Out: &export}
	for _, key := range []jsonline.Word{"a", "b", "c"} {
		must(t, w.Write([]jsonline.Word{"SET", key, "]\t\t "}))
	}
	must(t, w.Finish())
	lines := strings.SplitAfter(export.String(), "\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`["SET","a","?"]`)
	for text, cause := range map[string]string{
		lines[0]:                   "cut short",
		lines[1] + lines[2]:        "cut short",
		lines[0] + lines[1]:        "cut short",
		lines[0] + export.String(): "cut short",
		strings.Replace(wide, "?\x00", "\x3d\xd8", 1): "surrogate",
		strings.Replace(wide, "?\x00", "\x00\xdc", 1): "surrogate",
		wide[2:]:                            "UTF-16",
		"\x1f\x8b\x08\x00":                  "gzip",
		`["SET","a","1"] ["HSET","bag","sw`: "may be only a part",
		"REDIS0010":                         "RDB",
		"age-encryption.org/v1\n":           "age -d",
		strings.Repeat("\ufeff"+export.String(), 2): "joined",
	} {
		if _, err := Load(t.Context(), s.Options, iotest.OneByteReader(strings.NewReader(text))); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v", text, err)
		}
	}
	s.expectInPicket(nil)
	if result, err := Load(t.Context(), s.Options, strings.NewReader(lines[2]+lines[0]+lines[1])); err != nil || result.Copied != 3 {
		t.Errorf("a whole export gives %+v and %v", result, err)
	}
}

func TestAnExportWithGoodsInFlightIsRefused(t *testing.T) {
	s := newSides(t)
	lines := `["SET","{a}coins","90"] ["PENDING","{a}coins","gift-1","TAKEN","INCRBY","10"]`
	if _, err := Load(t.Context(), s.Options, strings.NewReader(lines)); !isFinal(err) || !strings.Contains(err.Error(), `"gift-1" was under way`) {
		t.Errorf("got %v", err)
	}
	s.expectInPicket(nil)
}
