package script

import (
	"bytes"
	"errors"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	logWarning   = 3
	replicateAll = 3
	stepsPerCall = 32
	maxCommand   = 4 << 20
)

var redisConstants = map[string]value{
	"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(logWarning),
	"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2),
	"REPL_ALL":      lua.LNumber(replicateAll),
	"REDIS_VERSION": lua.LString("7.2.0"), "REDIS_VERSION_NUM": lua.LNumber(0x070200),
}

var redisLibrary = map[string]builtin{
	"call":               func(m *machine) int { return m.command(true) },
	"pcall":              func(m *machine) int { return m.command(false) },
	"acl_check_cmd":      (*machine).checkCommand,
	"error_reply":        (*machine).errorReply,
	"status_reply":       (*machine).statusReply,
	"sha1hex":            (*machine).sha1hex,
	"log":                (*machine).log,
	"setresp":            (*machine).setProtocol,
	"replicate_commands": func(m *machine) int { return m.pushBool(true) },
	"register_function":  (*machine).registerFunction,
	"set_repl":           (*machine).setReplication,
}

// tagged returns a table with one field, which is how scripts hold the replies that Lua has no type for.
func (m *machine) tagged(name lua.LString, v value) *table {
	m.allocate(tableSize + 3*slotSize)
	return &table{entries: []entry{{name, v}}}
}

func (m *machine) errorOf(text string) *table { return m.tagged("err", lua.LString(text)) }

func (m *machine) command(raises bool) int {
	reply, failed := m.send()
	if failed && raises {
		m.throw(reply)
	}
	return m.push(reply)
}

func (m *machine) checkCommand() int {
	if refusal := m.takeWords(); refusal != nil {
		m.throw(refusal)
	}
	m.inHost = true
	allowed, err := m.host.Permits(m.words)
	m.inHost = false
	if _, isLimit := err.(Limit); isLimit {
		m.halt(err)
	} else if err != nil {
		m.throw(m.errorOf(err.Error()))
	}
	return m.pushBool(allowed)
}

// takeWords puts the arguments in m.words, or returns the error for them.
func (m *machine) takeWords() (refusal *table) {
	if m.registering {
		m.fail("a library can run commands only inside its functions")
	} else if m.top() == 0 {
		return m.errorOf("ERR Please specify at least one argument for this redis lib call")
	}
	m.step(stepsPerCall + 2*m.top())
	m.words, m.arena = m.words[:0], m.arena[:0]
	for i := range m.top() {
		var word string
		switch arg := m.arg(i + 1).(type) {
		case lua.LString:
			word = string(arg)
		case lua.LNumber:
			m.step(4)
			word = formatExactly(float64(arg))
		default:
			return m.errorOf("ERR Lua redis lib command arguments must be strings or integers")
		}
		if len(m.arena)+len(word) > maxCommand {
			m.halt(Limit("ERR request exceeds maximum allowed size (4 MiB)"))
		}
		m.scan(len(word))
		start := len(m.arena)
		m.arena = append(m.arena, word...)
		m.words = append(m.words, m.arena[start:len(m.arena):len(m.arena)])
	}
	return nil
}

func (m *machine) send() (reply value, failed bool) {
	if refusal := m.takeWords(); refusal != nil {
		return refusal, true
	}
	m.inHost = true
	encoded, steps, err := m.host.Call(m.words, m.resp3)
	m.inHost = false
	if err != nil {
		m.halt(err)
	}
	m.step(steps)
	if m.in.OwnWordsOnly && encoded[0] == '-' {
		m.noteRefusal(encoded)
	}
	reply, _ = m.decode(encoded)
	return reply, encoded[0] == '-'
}

// errCutShort is for an array that lacks items. A host that has missed some of its data gives one, and then throws the run away.
var errCutShort = errors.New("ERR a command's reply to the script was cut short")

// decode converts the first of a host's replies.
func (m *machine) decode(encoded []byte) (v value, rest []byte) {
	if m.step(2); len(encoded) == 0 {
		m.halt(errCutShort)
	}
	end := bytes.IndexByte(encoded, '\r')
	kind, line, rest := encoded[0], encoded[1:end], encoded[end+2:]
	switch kind {
	case '+':
		return m.tagged("ok", m.copyOf(line)), rest
	case '-':
		return m.tagged("err", m.copyOf(line)), rest
	case '_':
		return lua.LNil, rest
	case '#':
		return lua.LBool(line[0] == 't'), rest
	case ',':
		n, _ := m.parse(string(line))
		return m.tagged("double", lua.LNumber(n)), rest
	}
	n, _ := strconv.ParseInt(string(line), 10, 64)
	switch {
	case kind == ':':
		return lua.LNumber(n), rest
	case n < 0:
		return lua.LFalse, rest
	case kind == '$':
		return m.copyOf(rest[:n]), rest[n+2:]
	}
	return m.decodeItems(kind, int(n), rest)
}

func (m *machine) decodeItems(kind byte, count int, rest []byte) (value, []byte) {
	if kind == '*' {
		t := m.newTable(count)
		t.array = t.array[:count]
		for i := range count {
			t.array[i], rest = m.decode(rest)
		}
		return t, rest
	}
	t, name := m.newTable(0), lua.LString("set")
	if kind == '%' {
		name = "map"
	}
	for range count {
		var key, v value = nil, lua.LTrue
		if key, rest = m.decode(rest); kind == '%' {
			v, rest = m.decode(rest)
		}
		t.set(m, key, v)
	}
	return m.tagged(name, t), rest
}

func (m *machine) onlyString() (string, bool) {
	s, is := m.arg(1).(lua.LString)
	return string(s), is && m.top() == 1
}

const wrongArguments = "ERR wrong number or type of arguments"

func (m *machine) errorReply() int {
	text, ok := m.onlyString()
	if !ok {
		return m.push(m.errorOf(wrongArguments))
	}
	m.allocate(len(text))
	if text = strings.TrimPrefix(text, "-"); !strings.Contains(text, " ") { // It has no code of its own.
		text = "ERR " + text
	}
	return m.push(m.errorOf(strings.TrimRight(text, "\r\n")))
}

func (m *machine) statusReply() int {
	if _, ok := m.onlyString(); !ok {
		return m.push(m.errorOf(wrongArguments))
	}
	return m.push(m.tagged("ok", m.arg(1)))
}

func (m *machine) sha1hex() int {
	if m.top() != 1 {
		m.fail("wrong number of arguments")
	}
	text, _ := m.toText(m.arg(1))
	m.crawl(64 + len(text))
	m.allocate(40)
	return m.pushString(SHA([]byte(text)))
}

// log checks its arguments, and writes nothing. A script may run several times for one request, and no client may fill a node's log.
func (m *machine) log() int {
	if m.top() < 2 {
		m.throw(m.errorOf("ERR redis.log() requires two arguments or more."))
	} else if level, ok := m.toNumber(m.arg(1)); !ok || level < 0 || level > logWarning {
		m.throw(m.errorOf("ERR Invalid log level."))
	}
	return 0
}

func (m *machine) setProtocol() int {
	version, _ := m.toNumber(m.arg(1))
	if m.top() != 1 {
		m.throw(m.errorOf("ERR redis.setresp() requires one argument."))
	} else if version != 2 && version != 3 {
		m.throw(m.errorOf("ERR RESP version must be 2 or 3."))
	}
	m.resp3 = version == 3
	return 0
}

func (m *machine) setReplication() int {
	if mode, _ := m.toNumber(m.arg(1)); mode != replicateAll {
		m.throw(m.errorOf("ERR every write is replicated, so only REPL_ALL is allowed"))
	}
	return 0
}
