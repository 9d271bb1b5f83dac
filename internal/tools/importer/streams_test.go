package importer

import (
	"strings"
	"testing"
)

func TestStreamsComeWhole(t *testing.T) {
	s := newSides(t)
	var notices string
	s.Notice = func(text string) { notices += text }
	s.repeat(s.redis, 9000, "'XADD', 'long', i .. '-' .. i, 'n', i")
	s.interruptOnce(func() bool { return s.picket.Exists(t.Context(), "long").Val() == 1 })
	s.run(s.redis, "XADD short 9-1 b 1 a 2 b 3", "XADD short 18446744073709551615-18446744073709551615 a 1", "XGROUP CREATE short readers 0",
		"XADD empty MAXLEN 0 77-0 a 1")
	s.finish()
	s.expectInPicket(s.dump(s.redis))
	if err := s.picket.Do(t.Context(), "XADD", "empty", "77-0", "a", 1).Err(); err == nil || !strings.Contains(notices, "consumer groups") {
		t.Errorf("a spent ID gives %v, and the notices are %q", err, notices)
	}

	s.run(s.redis, "XDEL long 5-5", "XDEL short 9-1")
	s.Replace = true
	s.finish()
	s.expectInPicket(s.dump(s.redis))

	s.Source.InitAddress = []string{s.picket.Options().Addr}
	s.startPicket()
	s.finish()
	s.expectInPicket(s.dump(s.redis))
	if !strings.Contains(notices, noRequestIDs) {
		t.Errorf("the notices are %q", notices)
	}
}
