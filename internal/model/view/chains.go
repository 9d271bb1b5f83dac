package view

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Chains is a sorted set of chains. As text it is a list of ranges, such as "0-7,12".
type Chains []ChainID

func (c Chains) String() string {
	var ranges []string
	for first, i := 0, 0; i < len(c); i++ {
		if i+1 < len(c) && c[i+1] == c[i]+1 {
			continue
		}
		if first == i {
			ranges = append(ranges, fmt.Sprint(c[i]))
		} else {
			ranges = append(ranges, fmt.Sprintf("%d-%d", c[first], c[i]))
		}
		first = i + 1
	}
	return strings.Join(ranges, ",")
}

// ParseChains is the inverse of [Chains.String].
func ParseChains(text string) (c Chains, err error) {
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, badFirst := strconv.ParseUint(from, 10, 16)
		last, badLast := strconv.ParseUint(to, 10, 16)
		if badFirst != nil || badLast != nil || first > last {
			return nil, fmt.Errorf("%q is neither a chain's number nor a range such as 0-7", part)
		}
		for id := first; id <= last; id++ {
			c = append(c, ChainID(id))
		}
	}
	slices.Sort(c)
	return slices.Compact(c), nil
}
