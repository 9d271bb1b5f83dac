package main

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
)

// model is what docs/use/commands.md says that one account's commands do. It keeps
// every version: version n is the state after the first n writes.
type model struct {
	keys map[string]map[string][]cell // a string is a key with the one field ""
}

// cell is a field's value from a version on. An empty value is an absent one.
type cell struct {
	version int
	value   string
}

func (m *model) get(version int, key, field string) string {
	cells := m.keys[key][field]
	if i := sort.Search(len(cells), func(i int) bool { return cells[i].version > version }); i > 0 {
		return cells[i-1].value
	}
	return ""
}

// put returns 1 if the field came or went, and otherwise 0.
func (m *model) put(version int, key, field, value string) int {
	old := m.get(version, key, field)
	if m.keys[key] == nil {
		m.keys[key] = map[string][]cell{}
	}
	m.keys[key][field] = append(m.keys[key][field], cell{version, value})
	return count((old == "") != (value == ""))
}

func (m *model) fields(version int, key string) (fields []string) {
	for field := range m.keys[key] {
		if m.get(version, key, field) != "" {
			fields = append(fields, field)
		}
	}
	return fields
}

// run returns a command's reply at a version. A write must be given the newest, which it makes.
func (m *model) run(version int, args []string) string {
	name, key, rest := args[0], args[1], args[2:]
	get := func(field string) string { return m.get(version, key, field) }
	var items []string
	n := 0
	switch name {
	case "GET", "SET": // SET comes only with NX GET, as a read
		return bulk(get(""))
	case "HGET":
		return bulk(get(rest[0]))
	case "MGET":
		for _, key := range args[1:] {
			items = append(items, bulk(m.get(version, key, "")))
		}
		return array(items)
	case "HMGET":
		for _, field := range rest {
			items = append(items, bulk(get(field)))
		}
		return array(items)
	case "HGETALL", "SMEMBERS":
		for _, field := range m.fields(version, key) {
			if items = append(items, bulk(field)); name == "HGETALL" {
				items = append(items, bulk(get(field)))
			}
		}
		return array(items)
	case "STRLEN":
		n = len(get(""))
	case "HLEN", "SCARD":
		n = len(m.fields(version, key))
	case "SISMEMBER":
		n = count(get(rest[0]) != "")
	case "EXISTS":
		for _, key := range args[1:] {
			n += count(len(m.fields(version, key)) > 0)
		}
	case "REQUIRE": // GE <amount> GET <key>
		if found := m.get(version, args[4], ""); number(found) < number(args[2]) {
			shown := `"` + found + `"`
			if found == "" {
				shown = "nil"
			}
			return `-REFUSED step 1: REQUIRE GE on GET does not hold: key "` + args[4] + `", found ` + shown
		}
		return "+OK"
	case "TXN": // Only a first step can fail.
		for _, step := range steps(args) {
			if items = append(items, m.run(version, step)); items[0][0] == '-' {
				return items[0]
			}
		}
		return array(items)
	case "MSET":
		for pair := range slices.Chunk(args[1:], 2) {
			m.put(version, pair[0], "", pair[1])
		}
		return "+OK"
	case "APPEND":
		m.put(version, key, "", get("")+rest[0])
		n = len(get(""))
	case "INCRBY":
		n = number(get("")) + number(rest[0])
		m.put(version, key, "", strconv.Itoa(n))
	case "HSET":
		for pair := range slices.Chunk(rest, 2) {
			n += m.put(version, key, pair[0], pair[1])
		}
	case "SADD":
		n = m.put(version, key, rest[0], "member")
	case "HDEL", "SREM":
		for _, field := range rest {
			n += m.put(version, key, field, "")
		}
	case "DEL":
		for _, field := range m.fields(version, key) {
			n = m.put(version, key, field, "")
		}
	default:
		panic("the model lacks " + name)
	}
	return fmt.Sprint(":", n)
}

// steps splits a TXN. Any other command is its own only step.
func steps(args []string) (steps [][]string) {
	if args[0] != "TXN" {
		return [][]string{args}
	}
	for rest := args[3:]; len(rest) > 0; {
		n := number(rest[0])
		steps, rest = append(steps, rest[1:1+n]), rest[1+n:]
	}
	return steps
}

func number(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
