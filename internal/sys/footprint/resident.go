package footprint

import (
	"fmt"
	"os"
)

// ResidentBytes returns how much of the process is in memory.
func ResidentBytes() (int64, error) {
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return 0, err
	}
	var size, pages int64
	_, err = fmt.Sscan(string(statm), &size, &pages)
	return pages * int64(os.Getpagesize()), err
}
