package main

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

// testLog is what the output of `go test -v` says.
type testLog struct {
	skipped []string // each with its reason
	// trouble is the output, less all that came from tests which passed.
	trouble []string
	took    map[string]time.Duration // by test, with its subtests
}

var (
	testTurn    = regexp.MustCompile(`^=== (?:RUN|PAUSE|CONT|NAME) +(\S*)`)
	testVerdict = regexp.MustCompile(`^ *--- (PASS|FAIL|SKIP): (\S+)(?: \((\S+)\))?`)
)

func readTestLog(lines []string) testLog {
	log, ofSubtests := testLog{took: map[string]time.Duration{}}, map[string]time.Duration{}
	var speaker string
	speakers := make([]string, len(lines))
	passed, lastWords := map[string]bool{}, map[string]string{}
	for i, line := range lines {
		speakers[i] = speaker
		if turn := testTurn.FindStringSubmatch(line); turn != nil {
			speaker = turn[1]
		} else if verdict := testVerdict.FindStringSubmatch(line); verdict != nil {
			name := verdict[2]
			speakers[i], speaker = name, ""
			passed[name] = verdict[1] == "PASS"
			took, _ := time.ParseDuration(verdict[3])
			test, subtest, _ := strings.Cut(name, "/")
			if subtest != "" && !strings.Contains(subtest, "/") { // A test's own time lacks its parallel subtests.
				ofSubtests[test] += took
			}
			log.took[test] = max(log.took[test], took, ofSubtests[test])
			if verdict[1] == "SKIP" {
				log.skipped = append(log.skipped, name+": "+lastWords[name])
			}
		} else {
			lastWords[speaker] = strings.TrimSpace(line)
		}
	}
	for i, line := range lines {
		if !passed[speakers[i]] && !testTurn.MatchString(line) {
			log.trouble = append(log.trouble, line)
		}
	}
	return log
}

// missing returns those of the tests that gave no verdict. A name may stand in the middle of a line, since a test's own output need not end with one.
func missing(tests, lines []string) []string {
	output := strings.Join(lines, "\n")
	return slices.DeleteFunc(slices.Clone(tests), func(name string) bool {
		return strings.Contains(output, "--- PASS: "+name+" ") || strings.Contains(output, "--- SKIP: "+name+" ")
	})
}
