// Package script runs Lua 5.1 with Redis's API, on gopher-lua's parser and virtual machine. It does no I/O and reads no clock.
//
// That interpreter counts neither memory nor the work of its library, and differs from Lua in many places. So lower.go
// rewrites each script until every instruction that is left is cheap and right. Tables, the other operators and the whole
// library are this package's, and charge the meter before they work. journal/scripts.md has the reasons.
package script

import (
	"bytes"
	"errors"
	"fmt"
)

// Limits on a script. They are counts, so a slow or busy node gives the same answer as any other.
const (
	// MaxSource is the size of the longest script.
	MaxSource = 256 << 10
	// MaxSteps binds all the scripts of one request together. A step is an instruction, or as much other work.
	MaxSteps = 5_000_000
	// MaxMemory is how many bytes of strings, tables and functions a run may make, whether or not it keeps them.
	MaxMemory = 32 << 20

	maxReply       = 8 << 20
	maxReplyString = 1 << 20
	maxReplyDepth  = 32
)

// The errors that end a script whatever pcall it is in.
var (
	ErrTooManySteps  = Limit("ERR script exceeds its limit of 5 million steps, and changed nothing")
	ErrTooMuchMemory = Limit("ERR script exceeds its limit of 32 MiB of memory, and changed nothing")
)

// Limit is the error of a script that has gone over one. It ends the whole request, which then changes nothing.
type Limit string

func (l Limit) Error() string { return string(l) }

var errSourceTooLong = Limit("ERR script exceeds maximum allowed size (256 KiB)")

// Host is all that a script can reach. An error from Call or Spend ends the script, and is what Run returns.
type Host interface {
	// Call runs a command, and returns its reply in RESP, which is valid until the next Call, and the steps that it took.
	Call(words [][]byte, resp3 bool) (reply []byte, steps int, err error)
	// Permits reports whether the caller's rules allow a command. Its error is for words that are no command, and a script may catch it.
	Permits(words [][]byte) (bool, error)
	// Spend is told of the steps as they add up, and of a large piece of work before it starts.
	Spend(steps int) error
}

// Invocation is a script with its arguments.
type Invocation struct {
	Source     []byte
	Keys, Args [][]byte
	// Seed decides what math.random gives. It must stay the same if a run is thrown away and made again.
	// Otherwise the draws that lead to more work or a longer reply would be made twice, and so come up less often.
	Seed uint64
	// Function, unless it is nil, says that the source is a library, and which of its functions to call.
	Function []byte
	// OwnWordsOnly keeps data out of the text of the script's error.
	OwnWordsOnly bool

	listing *Library // gets the library's functions, in place of a call
}

// Run appends the script's reply in RESP3, and adds its steps to those that its request has used.
// If the script fails or returns an error, the text of Run's error is the reply.
func (in Invocation) Run(host Host, used *int, out []byte) ([]byte, error) {
	m := machines.Get().(*machine)
	m.begin(host, *used)
	out, err := m.run(in, out)
	*used = m.steps
	if m.end() {
		machines.Put(m)
	}
	return out, err
}

// Check compiles a script, and returns the error that running it would give for its text. It may wait for long runs.
func Check(source []byte) error {
	if _, err := ReadFlags(source); err != nil {
		return err
	}
	return precompile(source)
}

func precompile(source []byte) error {
	if stepsToCompile*len(source) > LongAfter {
		beginLongRun()
		defer endLongRun()
	}
	_, err := programs.compile(source)
	return err
}

// Flags are what a script's first line says of it, as in: #!lua flags=no-writes
type Flags struct {
	NoWrites bool
}

// ReadFlags checks all that can be checked without compiling.
//
//lint:file-ignore ST1005 The texts are Redis's.
func ReadFlags(source []byte) (flags Flags, err error) {
	if len(source) > MaxSource {
		return flags, errSourceTooLong
	}
	if !bytes.HasPrefix(source, []byte("#!")) {
		return flags, nil
	}
	line, _, ended := bytes.Cut(source, []byte("\n"))
	if !ended {
		return flags, errors.New("ERR Invalid script shebang")
	}
	words := bytes.Fields(line)
	if string(words[0]) != "#!lua" {
		return flags, fmt.Errorf("ERR Unexpected engine in script shebang: %.64s", words[0])
	}
	for _, option := range words[1:] {
		names, found := bytes.CutPrefix(option, []byte("flags="))
		if !found {
			return flags, fmt.Errorf("ERR Unknown lua shebang option: %.64s", option)
		}
		for name := range bytes.SplitSeq(names, []byte(",")) {
			switch string(name) {
			case "no-writes":
				flags.NoWrites = true
			case "", "allow-oom", "allow-stale", "allow-cross-slot-keys": // They permit what never happens here.
			case "no-cluster":
				return flags, errors.New("ERR Can not run script on cluster, 'no-cluster' flag is set.")
			default:
				return flags, fmt.Errorf("ERR Unexpected flag in script shebang: %.64s", name)
			}
		}
	}
	return flags, nil
}
