package script

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

// A library is a script whose body registers functions. Each call runs that body anew, and then the one function.
// So a library's variables start afresh each time, and no call can see anything of another.

// Library is what FUNCTION LOAD makes of a source. Its fields' names, and Function's, are part of the disk format.
type Library struct {
	Name      string
	Source    []byte
	Functions []Function
}

// Function is one that a library registers. The case of its name does not matter.
type Function struct {
	Name        string
	Description []byte // or nil
	Flags       []string
}

// NoWrites reports whether the function is read-only.
func (f Function) NoWrites() bool { return slices.Contains(f.Flags, "no-writes") }

const maxName = 256

var functionFlags = []string{"no-writes", "allow-oom", "allow-stale", "no-cluster", "allow-cross-slot-keys"}

//lint:file-ignore ST1005 The texts are Redis's.
const badName = "names can only contain letters, numbers, or underscores(_) and must be from 1 to 256 characters long"

func isName(name string) bool {
	const allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"
	return name != "" && len(name) <= maxName && strings.Trim(name, allowed) == ""
}

// ReadLibrary runs a library's body to learn its functions. It may wait for long runs.
func ReadLibrary(source []byte) (library Library, err error) {
	if library.Name, err = libraryName(source); err != nil {
		return library, err
	}
	if err := precompile(source); err != nil {
		return library, fmt.Errorf("ERR Error compiling function: %w", errors.Unwrap(err))
	}
	library.Source = bytes.Clone(source)
	if _, err := (Invocation{Source: source, listing: &library}).Run(noHost{}, new(int), nil); err != nil {
		return library, fmt.Errorf("ERR Error registering functions: %w", err)
	} else if len(library.Functions) == 0 {
		return library, errors.New("ERR No functions registered")
	}
	return library, nil
}

// libraryName reads a first line such as: #!lua name=shop
func libraryName(source []byte) (string, error) {
	line, _, ended := bytes.Cut(source, []byte("\n"))
	switch {
	case len(source) > MaxSource:
		return "", errSourceTooLong
	case !bytes.HasPrefix(line, []byte("#!")):
		return "", errors.New("ERR Missing library metadata")
	case !ended:
		return "", errors.New("ERR Invalid library metadata")
	}
	words := strings.Fields(string(line))
	var names []string
	for _, option := range words[1:] {
		key, name, found := strings.Cut(option, "=")
		if !found || !strings.EqualFold(key, "name") {
			return "", fmt.Errorf("ERR Invalid metadata value given: %.64s", option)
		}
		names = append(names, strings.Trim(name, `"'`))
	}
	switch engine := words[0][len("#!"):]; {
	case len(names) == 0:
		return "", errors.New("ERR Library name was not given")
	case len(names) > 1:
		return "", errors.New("ERR Invalid metadata value, name argument was given multiple times")
	case !isName(names[0]):
		return "", errors.New("ERR Library " + badName)
	case !strings.EqualFold(engine, "lua"):
		return "", fmt.Errorf("ERR Engine '%.64s' not found", engine)
	}
	return names[0], nil
}

// noHost is for a library's body, which cannot run commands.
type noHost struct{}

func (noHost) Call([][]byte, bool) ([]byte, int, error) { return nil, 0, errors.ErrUnsupported }
func (noHost) Permits([][]byte) (bool, error)           { return false, errors.ErrUnsupported }
func (noHost) Spend(int) error                          { return nil }

// runLibrary is machine.main for a library.
func (m *machine) runLibrary() {
	m.env.RawSetString("KEYS", lua.LNil)
	m.env.RawSetString("ARGV", lua.LNil)
	m.registering = true
	m.call(m.state.NewFunctionFromProto(m.program.proto))
	m.registering, m.resp3 = false, false
	if m.in.listing != nil {
		return
	} else if m.callback == nil {
		m.fail("the library did not register the function this time")
	}
	m.reply(m.call(m.callback, m.listOf(m.in.Keys), m.listOf(m.in.Args)))
}

// registration has the arguments of redis.register_function.
type registration struct{ name, callback, description, flags value }

func (m *machine) registerFunction() int {
	if !m.registering {
		m.fail("redis.register_function can only be called on FUNCTION LOAD command")
	}
	r := registration{m.arg(1), m.arg(2), lua.LNil, lua.LNil}
	if m.top() == 1 {
		r = m.namedArguments(m.checkTable(1))
	} else if m.top() != 2 {
		m.fail("wrong number of arguments to redis.register_function")
	}
	name, isString := r.name.(lua.LString)
	if !isString || r.callback.Type() != lua.LTFunction {
		m.fail("redis.register_function must get a name and a function")
	}
	m.crawl(len(name))
	if m.in.listing != nil {
		m.listFunction(string(name), r)
	} else if strings.EqualFold(string(name), string(m.in.Function)) {
		m.callback = r.callback
	}
	return 0
}

func (m *machine) namedArguments(t *table) registration {
	for key := range t.all(m) {
		switch name, _ := key.(lua.LString); name {
		case "function_name", "callback", "description", "flags":
		default:
			m.fail("unknown argument given to redis.register_function")
		}
	}
	return registration{t.peek("function_name"), t.peek("callback"), t.peek("description"), t.peek("flags")}
}

// listFunction checks what a call of the function takes on trust. No pcall catches its errors, so a body that has loaded takes the same path in a call.
func (m *machine) listFunction(name string, r registration) {
	listed := &m.in.listing.Functions
	description, described := r.description.(lua.LString)
	m.step(len(*listed))
	switch {
	case !isName(name):
		m.halt(errors.New("ERR Function " + badName))
	case slices.ContainsFunc(*listed, func(f Function) bool { return strings.EqualFold(f.Name, name) }):
		m.halt(errors.New("ERR Function already exists in the library"))
	case len(*listed) == maxFunctions:
		m.halt(Limit("ERR library has more than 1000 functions"))
	case !described && r.description != lua.LNil:
		m.halt(errors.New("ERR description argument given to redis.register_function must be a string"))
	}
	f := Function{Name: strings.Clone(name), Flags: m.flagsIn(r.flags)}
	if described {
		m.allocate(len(description))
		f.Description = []byte(description)
	}
	*listed = append(*listed, f)
}

// flagsIn returns a function's flags in the order that Redis lists them.
func (m *machine) flagsIn(given value) []string {
	list, isTable := given.(*table)
	if given == lua.LNil {
		return nil
	} else if !isTable {
		m.halt(errors.New("ERR flags argument to redis.register_function must be a table representing function flags"))
	}
	has := map[string]bool{}
	for i := 1; list.item(m, i) != lua.LNil; i++ {
		m.step(4)
		flag, _ := list.item(m, i).(lua.LString)
		if !slices.Contains(functionFlags, string(flag)) {
			m.halt(errors.New("ERR unknown flag given"))
		}
		has[string(flag)] = true
	}
	return slices.DeleteFunc(slices.Clone(functionFlags), func(flag string) bool { return !has[flag] })
}
