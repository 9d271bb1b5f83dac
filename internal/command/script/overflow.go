package script

import (
	"errors"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// Overflow is the error of a script that has met a limit of depth or count, and then failed. It ends the request as a Limit does.
// As in Lua, a script may catch such a limit, and pass it on in any words. So the machine records it where it is met.
type Overflow string

func (o Overflow) Error() string { return string(o) }

// overflow is fail for a limit of depth or count.
func (m *machine) overflow(format string, args ...any) {
	m.overflowed = true
	m.fail(format, args...)
}

// noteOverflow records the interpreter's own overflows, of calls and of registers. It gives them no type,
// but an error that the machine has not thrown has none of a script's words in it.
func (m *machine) noteOverflow(caught value) {
	if text, is := caught.(lua.LString); is && caught != m.thrown && strings.HasSuffix(string(text), " overflow") {
		m.overflowed = true
	}
	m.thrown = nil
}

// failure is the error of a run that ends with this text.
func (m *machine) failure(text string) error {
	if m.overflowed {
		return Overflow(text)
	}
	return errors.New(text)
}
