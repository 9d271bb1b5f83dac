package client

import (
	"errors"
	"testing"
)

func TestARefusalsStepIsTheServersAndNotAScripts(t *testing.T) {
	for reply, want := range map[string]int{
		"-REFUSED finish step 3 first (TXN step 1)":         0,
		"-REFUSED step 3: locked (TXN step 9) (TXN step 2)": 1,
		`-REFUSED step 3: a: key "k", found "(TXN step 9)"`: 2,
		"-REFUSED at its other tag":                         -1,
	} {
		node := &scriptedNode{script: []string{reply}}
		_, err := node.dial(t).Commit(t.Context(), NewTxn().IncrBy("k", 1))
		if refusal, is := errors.AsType[*RefusedError](err); !is || refusal.Step != want {
			t.Errorf("%s gave %#v", reply, err)
		}
	}
}

func TestAScriptsRefusalIsNeitherHeldNorEvidence(t *testing.T) {
	node := &scriptedNode{script: []string{`-REFUSED it may yet be refunded: key "x", found "y" (TXN step 1)`}}
	_, err := node.dial(t).Commit(t.Context(), NewTxn().IncrBy("k", 1))
	if refusal, is := errors.AsType[*RefusedError](err); !is || errors.Is(err, ErrHeld) || refusal.Key+refusal.Found != "" {
		t.Errorf("got %#v, and held: %v", err, errors.Is(err, ErrHeld))
	}
}
