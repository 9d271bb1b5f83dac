package script

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxCalls      = 512  // deep, within one pcall
	maxProtected  = 16   // pcalls inside each other
	maxValues     = 8000 // that a library function returns, as in Lua
	maxRegisters  = 32 << 10
	stepsToStart  = 32
	stepsToUnwind = 16 // for each call
	stepsToThrow  = 200
)

type value = lua.LValue

// machine runs one script after another. All that outlasts a run is read-only, so no script can see anything of another.
type machine struct {
	meter
	// threads has the interpreter's state for the script, and for each level of pcall. An error
	// detaches all the closures of its thread from their variables, so what goes on after it needs another.
	threads []*lua.LState
	state   *lua.LState // the one that is running
	level   int         // its place among them

	env        *lua.LTable // holds the helpers too
	globals    *table      // as scripts see them
	stringLib  *table
	stringMeta *table
	null       value // cjson.null
	guard      *lua.LFunction
	entry      *lua.LFunction

	current
	words [][]byte // scratch, for a command
	arena []byte
}

// current is what belongs to one run.
type current struct {
	in        Invocation
	program   *program
	out       []byte
	returned  error  // in place of a reply
	replyEnds int    // the length that out may reach
	callee    string // the library function that was called last
	where     string // of the last error
	refusal   string // see noteRefusal
	broken    bool   // the interpreter has panicked
	inHost    bool
	hostPanic string // is raised again, since the host may be in any state
	resp3     bool
	upvalues  int
	joined    buffer // see join
	random    generator
	shown     *table // see tostring

	thrown     value // by the machine, and not caught yet
	overflowed bool  // see overflow

	registering bool  // a library's body is running
	callback    value // the function that is to be called after it
}

var machines = sync.Pool{New: func() any { return newMachine() }}

// predefined has the globals, and each field of a library as "library.field".
var predefined func() map[string]bool

func init() {
	predefined = sync.OnceValue(func() map[string]bool {
		names := map[string]bool{"KEYS": true, "ARGV": true}
		newMachine().env.ForEach(func(name, _ value) { names[name.String()] = true })
		return names
	})
}

// builtin is a function of the library. It returns how many results it has pushed.
type builtin func(*machine) int

func newMachine() *machine {
	options := lua.Options{SkipOpenLibs: true, CallStackSize: maxCalls, RegistrySize: 256, RegistryGrowStep: 2048, RegistryMaxSize: maxRegisters}
	state := lua.NewState(options)
	m := &machine{state: state, threads: []*lua.LState{state}, env: state.Env}
	m.Context, m.reported = context.Background(), MaxSteps // Nobody hears of the steps of setting up.
	state.SetContext(&m.meter)
	m.guard, m.entry = m.function("", (*machine).guarded), m.function("", (*machine).main)
	m.openOperators()

	m.globals = m.library(baseLibrary(), map[string]value{"_VERSION": lua.LString("Lua 5.1")})
	m.stringLib = m.library(stringLibrary, nil)
	m.stringMeta = m.library(nil, map[string]value{"__index": m.stringLib})
	redis := m.library(redisLibrary, redisConstants)
	for name, library := range map[string]*table{
		"redis": redis, "server": redis, "string": m.stringLib,
		"table":    m.library(tableLibrary, nil),
		"math":     m.library(mathLibrary, mathConstants),
		"bit":      m.library(bitLibrary, nil),
		"struct":   m.library(structLibrary, nil),
		"cjson":    m.library(jsonLibrary, map[string]value{"null": m.null}),
		"cmsgpack": m.library(msgpackLibrary, nil),
	} {
		m.globals.put(m, lua.LString(name), library)
		for _, field := range library.entries {
			m.env.RawSetString(name+"."+field.key.String(), field.value)
		}
	}
	m.globals.put(m, lua.LString("_G"), m.globals)
	for _, global := range m.globals.entries {
		m.env.RawSet(global.key, global.value)
	}
	m.globals.meta = m.library(map[string]builtin{"__index": (*machine).missingGlobal}, nil)
	return m
}

func (m *machine) function(name string, run builtin) *lua.LFunction {
	return m.state.NewFunction(func(*lua.LState) int {
		m.callee = name
		m.steps++ // A call takes longer than other instructions.
		return run(m)
	})
}

func (m *machine) library(functions map[string]builtin, constants map[string]value) *table {
	t := &table{frozen: true}
	for name, run := range functions {
		t.put(m, lua.LString(name), m.function(name, run))
	}
	for name, constant := range constants {
		t.put(m, lua.LString(name), constant)
	}
	return t
}

func (m *machine) missingGlobal() int {
	name := m.checkString(2)
	if name != "KEYS" && name != "ARGV" {
		m.fail("Script attempted to access nonexistent global variable '%.100s'", name)
	}
	return m.push(m.env.RawGetString(name))
}

func (m *machine) begin(host Host, used int) {
	m.meter = meter{Context: m.Context, host: host, steps: used, reported: used, weight: 1}
	m.joined.m = m
}

// end reports whether the machine may be used again. One that has held much may still point to some of it.
func (m *machine) end() (reusable bool) {
	reusable = !m.broken && m.memory+cap(m.arena) < 1<<20
	if m.long {
		endLongRun()
	}
	m.env.RawSetString("KEYS", lua.LFalse)
	m.env.RawSetString("ARGV", lua.LFalse)
	m.current, m.host = current{}, nil
	return reusable
}

func (m *machine) run(in Invocation, out []byte) (_ []byte, err error) {
	if m.program = programs.find(in.Source); m.program == nil {
		if m.beforeCompiling(in.Source); m.halted != nil {
			return out, m.halted
		} else if m.program, err = programs.compile(in.Source); err != nil {
			return out, err
		}
	}
	m.in, m.out = in, out
	m.random.unseeded.Seed(in.Seed, ^in.Seed)
	m.steps += stepsToStart
	m.state.Push(m.guard)
	m.state.Push(m.entry)
	failure := m.state.PCall(1, 0, nil)
	if m.hostPanic != "" {
		panic(m.hostPanic)
	}
	if failure != nil {
		m.steps += stepsToThrow + len(in.Source)/8
	}
	if m.report(); m.halted != nil {
		return out, m.halted
	} else if m.returned != nil {
		return out, m.returned
	} else if failure != nil {
		return out, m.describe(failure.(*lua.ApiError).Object)
	}
	return m.out, nil
}

func (m *machine) main() int {
	if m.in.Function != nil || m.in.listing != nil {
		m.runLibrary()
		return 0
	}
	m.env.RawSetString("KEYS", m.listOf(m.in.Keys))
	m.env.RawSetString("ARGV", m.listOf(m.in.Args))
	m.reply(m.call(m.state.NewFunctionFromProto(m.program.proto)))
	return 0
}

func (m *machine) listOf(words [][]byte) *table {
	t := m.newTable(len(words))
	for _, word := range words {
		t.array = append(t.array, m.copyOf(word))
	}
	return t
}

func (m *machine) copyOf(text []byte) value {
	m.allocate(stringOverhead + len(text))
	return lua.LString(text)
}

// maxErrorText is where an error is cut off.
const maxErrorText = 4 << 10

// describe gives an error that nothing has caught the words that Redis would.
func (m *machine) describe(thrown value) error {
	text := "ERR " + m.plainText(thrown)
	if t, is := thrown.(*table); is {
		text = "ERR unknown error"
		if err, _ := t.peek("err").(lua.LString); err != "" {
			text = string(err)
		}
	}
	return m.failure(m.ownWords(text[:min(len(text), maxErrorText)]) + " script: " + SHA(m.in.Source) + ", on @" + strings.TrimSuffix(m.where, ":") + ".")
}

func (m *machine) plainText(v value) string {
	if n, is := v.(lua.LNumber); is {
		return formatNumber(float64(n))
	}
	text := v.String()
	return text[:min(len(text), maxErrorText)]
}

// guarded calls its first argument with the others. It sees an error while the failed calls are still on the stack.
func (m *machine) guarded() int {
	state := m.state
	defer func() {
		thrown := recover()
		if thrown == nil {
			return
		}
		failure, is := thrown.(*lua.ApiError)
		if !is {
			failure, m.broken = &lua.ApiError{Object: lua.LNil}, true
			m.halted = fmt.Errorf("ERR the script's interpreter failed: %v", thrown)
			if m.inHost {
				m.hostPanic = fmt.Sprintf("%v\n%s", thrown, debug.Stack())
			}
		} else if m.halted == nil {
			m.noteOverflow(failure.Object)
			m.where = m.position(0)
			m.steps += stepsToUnwind * m.depth()
		}
		failure.StackTrace = "none" // Otherwise the interpreter makes one, at a cost that nothing counts.
		panic(failure)
	}()
	state.Call(state.GetTop()-1, lua.MultRet)
	return state.GetTop()
}

// protect calls the function and arguments from the given place on. It leaves their results on the stack in their place.
func (m *machine) protect(first int) (thrown value, failed bool) {
	if m.level == maxProtected {
		m.overflow("stack overflow")
	} else if m.level+1 == len(m.threads) {
		thread := lua.NewState(m.state.Options)
		thread.G, thread.Env = m.state.G, m.env
		thread.SetContext(&m.meter)
		m.threads = append(m.threads, thread)
	}
	outer, inner := m.state, m.threads[m.level+1]
	count := outer.GetTop() - first + 1
	m.step(4 + count)
	inner.Push(m.guard)
	outer.XMoveTo(inner, count)
	m.state, m.level = inner, m.level+1
	failure := inner.PCall(count, lua.MultRet, nil)
	m.state, m.level = outer, m.level-1
	defer inner.SetTop(0)
	if m.halted != nil {
		m.halt(nil)
	} else if failure != nil {
		m.step(stepsToThrow)
		return failure.(*lua.ApiError).Object, true
	}
	m.step(inner.GetTop())
	inner.XMoveTo(outer, inner.GetTop())
	return lua.LNil, false
}

// depth is no less than the number of calls that are under way in the running thread.
func (m *machine) depth() int {
	for depth := 4; ; depth *= 2 {
		if _, deeper := m.state.GetStack(depth); !deeper || depth == maxCalls {
			return depth
		}
	}
}

// position returns "user_script:line:" for the script's function that is running, or for one so many calls further out.
func (m *machine) position(calls int) string {
	for level := m.level; level >= 0; level-- {
		thread := m.threads[level]
		for depth := range maxCalls {
			frame, found := thread.GetStack(depth)
			if !found {
				break
			}
			m.steps += 1 + depth/8
			if thread.GetInfo("l", frame, lua.LNil); frame.CurrentLine > 0 {
				if calls--; calls < 0 {
					return fmt.Sprintf("%s:%d:", chunkName, frame.CurrentLine)
				}
			}
		}
	}
	return chunkName + ":1:"
}

// fail raises an error that pcall can catch.
func (m *machine) fail(format string, args ...any) {
	m.throw(lua.LString(m.position(0) + " " + fmt.Sprintf(format, args...)))
}

func (m *machine) throw(thrown value) {
	m.thrown = thrown
	m.state.Error(thrown, 0)
}

// call returns a function's first result.
func (m *machine) call(function value, args ...value) value {
	state := m.state
	m.step(2)
	state.Push(function)
	for _, arg := range args {
		state.Push(arg)
	}
	state.Call(len(args), 1)
	result := state.Get(-1)
	state.Pop(1)
	return result
}
