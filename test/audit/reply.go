package main

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

func array(items []string) string { return "[" + strings.Join(items, " ") + "]" }

func bulk(value string) string {
	if value == "" {
		return "_"
	}
	return "$" + value
}

// canonical removes from a reply what may vary, and shrinks a long one to a hash.
func canonical(args []string, reply string) string {
	switch {
	case reply == "$": // an empty log; see traffic.read
		return "_"
	case reply[0] == '-', readsLog(args):
		return reply
	case args[0] == "HGETALL", args[0] == "SMEMBERS":
		items, width := strings.Fields(strings.Trim(reply, "[]")), map[string]int{"HGETALL": 2, "SMEMBERS": 1}[args[0]]
		var members []string
		for member := range slices.Chunk(items, width) {
			members = append(members, strings.Join(member, " "))
		}
		slices.Sort(members)
		reply = array(members)
	}
	if len(reply) > 200 {
		return fmt.Sprintf("#%d:%.12x", len(reply), sha256.Sum256([]byte(reply)))
	}
	return reply
}
