package command

import (
	"bufio"
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/lab/redistest"
)

// Each command is judged under each category and each mix of access to its keys, here and by a real server's ACL DRYRUN.
func TestRulesMeanWhatTheyDoInRedis(t *testing.T) {
	conn := redistest.Start(t)()
	replies := bufio.NewScanner(conn)
	ask := func(request string) string {
		fmt.Fprintf(conn, "%s\r\n", request)
		if replies.Scan(); strings.HasPrefix(replies.Text(), "$") {
			replies.Scan()
		}
		return replies.Text()
	}
	ruleSets := []string{"allkeys allcommands -@write +set -object|encoding", "~* resetkeys ~{k}[0-1] +@all", "%R~{k}* %W~{k}? +@all", "%R~{k}* %w~{k}* +@ALL"}
	for _, category := range acl.Categories {
		ruleSets = append(ruleSets, "~* +@"+category)
	}
	for _, first := range []string{"~x", "%R~", "%W~", "~"} {
		for _, others := range []string{"~y", "%R~", "%W~", "%RW~"} {
			ruleSets = append(ruleSets, first+"{k}0 "+others+"{k}[^0] +@all")
		}
	}
	compared := 0
	for _, rules := range ruleSets {
		user, err := acl.Limited("u", rules)
		if reply := ask("ACL SETUSER u reset " + rules); err != nil || reply != "+OK" {
			t.Fatal(rules, err, reply)
		}
		for _, s := range slices.Concat(specs, scriptSpecs[:2]) {
			request := exampleOf(s)
			theirs := ask("ACL DRYRUN u " + request)
			// Valkey lets HGETEX change the deadlines of a key that its user may only read.
			if strings.Contains(theirs, "not found") || s.name == "hgetex" {
				continue
			}
			var r Request
			words := bytes.Fields([]byte(request))
			if err := r.Parse(words); err != nil {
				t.Fatal(request, err)
			}
			r.SetUser(user)
			if ours := r.Permit(words); (ours == nil) != (theirs == "+OK") {
				t.Errorf("%s: %s gets %v, and in Redis %s", rules, request, ours, theirs)
			}
			compared++
		}
	}
	if t.Log(compared, "verdicts"); compared < 100*len(ruleSets) {
		t.Error("too few commands were compared")
	}
}

func exampleOf(s spec) string {
	if s.script {
		return s.name + " return 2 {k}0 {k}1"
	} else if s.streams {
		return "xread streams {k}0 {k}1 0 0"
	} else if s.name == "object" {
		return "object encoding {k}0"
	} else if !strings.Contains(s.more, "k") {
		s.more = ""
	}
	request, keys := s.name, 0
	for _, role := range s.args + s.more {
		if role == 'k' {
			request += fmt.Sprintf(" {k}%d", keys)
			keys++
		} else {
			request += " 1"
		}
	}
	return request
}
