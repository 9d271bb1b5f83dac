package footprint

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// Stolen returns for how long the hypervisor has kept this machine's average core from running. It is 0 where that is not counted.
// It covers cores that the process may not use, so that all processes of one machine have the same figure.
func Stolen() time.Duration {
	text, _ := os.ReadFile("/proc/stat")
	return stolenIn(string(text))
}

func stolenIn(stat string) time.Duration {
	const column, tick = 8, 10 * time.Millisecond // The kernel shows these times in hundredths, whatever its own tick.
	total, _, _ := strings.Cut(stat, "\n")
	fields, cores := strings.Fields(total), strings.Count(stat, "\ncpu")
	if len(fields) <= column || cores == 0 {
		return 0
	}
	ticks, _ := strconv.ParseInt(fields[column], 10, 64)
	return time.Duration(ticks/int64(cores)) * tick
}
