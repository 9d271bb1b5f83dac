package main

import (
	"strings"
	"testing"
	"time"
)

func TestAReadIsStaleEvenIfTheNextWriteWasLeftInDoubt(t *testing.T) {
	exec := func(at time.Duration, next string, reply op) []op {
		reply.args, reply.call, reply.done = []string{"EXEC"}, at, at+1
		return []op{command("", "XADD", "ledger", "*", next, "token"+next), command("", "SET", "right", next), reply}
	}
	ops := append(exec(0, "1", op{reply: lost}), exec(10, "2", op{reply: "[+OK $ +OK]", items: []value{{text: "+OK"}, {text: "$"}, {text: "+OK"}}})...)
	ops = append(ops, op{args: []string{"MGET"}, call: 20, done: 21, reply: "[_ _]", items: []value{{text: "_"}, {text: "_"}}})
	if err := checkWatches(&evidence{}, ops); err == nil || !strings.Contains(err.Error(), "a stale read") {
		t.Errorf("the check says %v", err)
	}
}
