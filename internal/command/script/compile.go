package script

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/parse"
)

const (
	chunkName = "user_script"
	// maxTokens bounds the parser's stack and tree.
	maxTokens = 64 << 10
	// stepsToCompile is the work for each byte of a script that is not in the cache.
	stepsToCompile = 8
	// maxCompiled is about how many bytes the cache may hold.
	maxCompiled = 32 << 20
)

func init() {
	lua.CompatVarArg = false // The table "arg" would be one that no meter sees.
}

// program is a compiled script. It never changes, so all machines share it.
type program struct {
	proto *lua.FunctionProto
	// captured is no less than the number of any one function's variables that its closures refer to.
	captured int
	size     int
}

// programCache is keyed by the source itself, which is quicker to look up than to hash with SHA-1.
type programCache struct {
	mu       sync.RWMutex
	bySource map[string]*program
	size     int
}

var programs = programCache{bySource: map[string]*program{}}

func (c *programCache) find(source []byte) *program {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.bySource[string(source)]
}

func (c *programCache) compile(source []byte) (*program, error) {
	if p := c.find(source); p != nil {
		return p, nil
	}
	p, err := compile(source)
	if err != nil {
		err = fmt.Errorf("ERR Error compiling script (new function): %w", err)
		if _, is := errors.AsType[sourceLimit](err); is {
			err = Limit(err.Error())
		}
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bySource[string(source)] == nil {
		for other, old := range c.bySource { // in no order
			if c.size+p.size <= maxCompiled {
				break
			}
			delete(c.bySource, other)
			c.size -= old.size
		}
		c.bySource[string(source)] = p
		c.size += p.size
	}
	return p, nil
}

// sourceError is a fault in a script's text.
type sourceError struct {
	line int
	text string
}

// sourceLimit is the fault of a text that is sound, but too large.
type sourceLimit struct{ sourceError }

// compilerFaults are the faults that gopher-lua's compiler finds in a lowered script. All its other errors are limits.
var compilerFaults = []string{"no loop to break", "cannot use '...' outside a vararg function"}

func (e sourceError) Error() string { return fmt.Sprintf("%s:%d: %s", chunkName, e.line, e.text) }

func compile(source []byte) (p *program, err error) {
	defer func() {
		switch thrown := recover().(type) {
		case nil:
		case sourceError, sourceLimit:
			err = thrown.(error)
		default: // No text that a client sends may end the process.
			err = sourceError{1, fmt.Sprint("the compiler failed: ", thrown)}
		}
	}()
	if bytes.HasPrefix(source, []byte("#!")) {
		source = source[bytes.IndexByte(source, '\n'):]
	}
	if hasTooManyTokens(source) {
		return nil, sourceLimit{sourceError{1, "script has more than 65536 tokens"}}
	}
	chunk, err := parse.Parse(bytes.NewReader(source), chunkName)
	if bad, is := errors.AsType[*parse.Error](err); is {
		if bad.Pos.Line == parse.EOF {
			return nil, sourceError{1 + bytes.Count(source, []byte("\n")), bad.Message + " near '<eof>'"}
		}
		return nil, sourceError{bad.Pos.Line, fmt.Sprintf("%s near '%.40s'", bad.Message, bad.Token)}
	} else if err != nil {
		return nil, err
	}
	proto, err := lua.Compile(lower(chunk), chunkName)
	if bad, is := errors.AsType[*lua.CompileError](err); is {
		fault := sourceError{max(bad.Line, 1), bad.Message}
		if slices.Contains(compilerFaults, bad.Message) {
			return nil, fault
		}
		return nil, sourceLimit{fault}
	} else if err != nil {
		return nil, err
	}
	p = &program{proto: proto, size: 2 * len(source)}
	return p, p.survey(proto)
}

func hasTooManyTokens(source []byte) bool {
	if len(source) <= maxTokens {
		return false
	}
	scanner, lexer := parse.NewScanner(bytes.NewReader(source), chunkName), new(parse.Lexer)
	for range maxTokens + 1 {
		if token, err := scanner.Scan(lexer); err != nil || token.Type == parse.EOF {
			return false
		}
	}
	return true
}

func (p *program) survey(proto *lua.FunctionProto) error {
	const maxUpvalues, maxLocals = 60, 200 // as in Lua
	if len(proto.DbgUpvalues) > maxUpvalues {
		return sourceLimit{sourceError{proto.LineDefined, "function has more than 60 upvalues"}}
	}
	p.size += 512 + 12*cap(proto.Code) + 64*cap(proto.Constants) + 32*(cap(proto.DbgCalls)+cap(proto.DbgLocals))
	captured := 0
	for _, inner := range proto.FunctionPrototypes {
		captured += len(inner.DbgUpvalues)
		if err := p.survey(inner); err != nil {
			return err
		}
	}
	p.captured = max(p.captured, min(captured, maxLocals))
	return nil
}
