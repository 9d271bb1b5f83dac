package command

import "errors"

// maxSources bounds the compiling that one request can cause. The libraries of functions have a bound of their own.
const maxSources = 640 << 10

var errTooManySources = errors.New("ERR the request's different scripts exceed 640 KiB, and it changed nothing")

// sourceBudget counts each script that a request runs once, whether or not a cache has it compiled.
type sourceBudget struct {
	first  []byte // Most requests have no other, and so need no map.
	others map[string]bool
	size   int
}

func (b *sourceBudget) add(source []byte) error {
	switch {
	case b.first == nil:
		b.first, b.size = source, len(source)
	case string(source) == string(b.first) || b.others[string(source)]:
	case b.size+len(source) > maxSources:
		return errTooManySources
	default:
		if b.others == nil {
			b.others = map[string]bool{}
		}
		b.others[string(source)] = true
		b.size += len(source)
	}
	return nil
}
