package importer

import (
	"strings"
	"testing"
)

func TestTheSourcesLibrariesAreNamed(t *testing.T) {
	s := newSides(t)
	var notices strings.Builder
	s.Notice = func(notice string) { notices.WriteString(notice) }
	if s.finish(); notices.Len() > 0 {
		t.Errorf("with no functions, the import said %q", &notices)
	}
	must(t, s.redis.FunctionLoad(t.Context(), "#!lua name=shop\nredis.register_function('f', function() end)").Err())
	if s.finish(); !strings.Contains(notices.String(), `the libraries ["shop"]`) {
		t.Errorf("the import said %q", &notices)
	}
}
