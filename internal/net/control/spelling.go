package control

import (
	"strings"

	"github.com/tallow-arcade/picket/internal/model/view"
)

// checkSpelling refuses a new node that writes another's zone, say, in other letters. One zone would then count as two, and could get most of a chain.
func checkSpelling(fresh, other view.NodeInfo) error {
	for _, word := range [][3]string{
		{"name", fresh.Name, other.Name}, {"machine", fresh.Machine, other.Machine}, {"zone", fresh.Zone, other.Zone}, {"region", fresh.Region, other.Region},
	} {
		if word[1] != word[2] && strings.EqualFold(word[1], word[2]) {
			return Errorf(Invalid, "--%s is %q here, and %q on node %s; those differ only in letter case", word[0], word[1], word[2], other.Name)
		}
	}
	return nil
}
