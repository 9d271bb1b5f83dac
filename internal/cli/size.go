package cli

import (
	"fmt"
	"strconv"
	"strings"
)

// ByteSize is a flag such as 512MiB or 5GB.
type ByteSize int64

var byteUnits = map[string]float64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12,
	"k": 1 << 10, "m": 1 << 20, "g": 1 << 30, "t": 1 << 40,
	"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

func (s *ByteSize) UnmarshalText(text []byte) error {
	lower := strings.ToLower(strings.TrimSpace(string(text)))
	digits := strings.TrimRight(lower, "bikmgt")
	count, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	bytes := count * byteUnits[lower[len(digits):]]
	if err != nil || !(bytes >= 1 && bytes < 1<<62) {
		return fmt.Errorf("%q is not a size such as 512MiB or 5GB", text)
	}
	if digits == lower && bytes < 64<<10 {
		return fmt.Errorf("%q would be so many bytes; give a unit, as in %sMiB", text, digits)
	}
	*s = ByteSize(bytes)
	return nil
}
