package main

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tallow-arcade/picket/internal/lab/workload"
)

// A part is one of a player's keys, and holds a list of numbers. A key for
// each item would make a whole inventory a range read, which costs etcd far more.
type part int

const (
	wallet part = iota
	inventory
	entitlements
	parts
)

func (p part) key(player *workload.Player) string {
	return player.Tag + [parts]string{":wallet", ":inventory", ":entitlements"}[p]
}

func saveKey(op *workload.Op) string { return fmt.Sprint(op.Player.Tag, ":save:", op.Save) }

// numbers is a balance, or a count for each place in a catalogue.
type numbers []int64

func (n numbers) at(i int) int64 {
	if i < len(n) {
		return n[i]
	}
	return 0
}

func (n numbers) balance() int64 {
	if len(n) == 0 {
		return -1
	}
	return n[0]
}

// with returns a copy in which so many places from first on hold the value.
func (n numbers) with(first, places int, value int64) numbers {
	n = slices.Concat(n, make(numbers, max(0, first+places-len(n))))
	for i := range places {
		n[first+i] = value
	}
	return n
}

func (n numbers) pack() string {
	var packed []byte
	for _, value := range n {
		packed = binary.AppendVarint(packed, value)
	}
	return string(packed)
}

func unpack(packed []byte) (n numbers) {
	for value, size := binary.Varint(packed); size > 0; value, size = binary.Varint(packed) {
		n, packed = append(n, value), packed[size:]
	}
	return n
}
