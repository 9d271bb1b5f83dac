package command

import "math"

// Is reports whether the word is the lower-case keyword, in any ASCII case.
func Is(word []byte, keyword string) bool {
	if len(word) != len(keyword) {
		return false
	}
	for i, c := range word {
		if lower(c) != keyword[i] {
			return false
		}
	}
	return true
}

func lower(c byte) byte {
	if 'A' <= c && c <= 'Z' {
		return c + ('a' - 'A')
	}
	return c
}

// parseInt accepts only an int64's one shortest spelling, as Redis does:
// no plus sign, no leading zero, no "-0".
func parseInt(text []byte) (int64, bool) {
	digits, most := text, uint64(math.MaxInt64)
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		digits, most = text[1:], most+1
	}
	const longest = len("9223372036854775807") // so that n cannot wrap
	if len(digits) == 0 || len(digits) > longest || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var n uint64
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = 10*n + uint64(c-'0')
	}
	if n > most {
		return 0, false
	}
	if negative {
		n = -n
	}
	return int64(n), true
}
