// Package glob matches names against Redis's patterns.
package glob

// Match matches as Redis does: bytewise, with *, ?, [a-z], [^a] and \x.
// It goes back only to the latest star, so no pattern takes exponential time.
// But one may take its length times the name's, so it also returns its steps.
func Match(pattern, name []byte) (matched bool, steps int) {
	var afterStar, retry []byte
	starred := false
	for len(name) > 0 {
		rest, ok := matchByte(pattern, name[0])
		steps += len(pattern) - len(rest)
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, retry, starred = pattern, name, true
		} else if ok {
			pattern, name = rest, name[1:]
		} else if starred {
			retry = retry[1:]
			pattern, name = afterStar, retry
		} else {
			return false, steps
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0, steps
}

// matchByte matches c against the pattern's first element, and returns the others.
func matchByte(pattern []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(pattern) == 0:
		return nil, false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], c)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == c
	default:
		return pattern[1:], pattern[0] == c
	}
}

// matchClass starts after the opening bracket. The pattern's end closes a class too.
func matchClass(class []byte, c byte) (rest []byte, ok bool) {
	negated := len(class) > 0 && class[0] == '^'
	if negated {
		class = class[1:]
	}
	for len(class) > 0 {
		switch {
		case class[0] == '\\' && len(class) > 1:
			ok, class = ok || class[1] == c, class[2:]
		case class[0] == ']':
			return class[1:], ok != negated
		case len(class) > 2 && class[1] == '-':
			ok, class = ok || min(class[0], class[2]) <= c && c <= max(class[0], class[2]), class[3:]
		default:
			ok, class = ok || class[0] == c, class[1:]
		}
	}
	return nil, ok != negated
}
