package command

import "testing"

func TestAScriptCannotHideAProtocolWordInItsError(t *testing.T) {
	for text, want := range map[string]string{
		"ERR\nIDREUSED applied": "ERR script: ERR IDREUSED applied",
		"ERR\r\nUNAVAILABLE":    "ERR script: ERR  UNAVAILABLE",
		"REFUSED xNOSCRIPTx":    `REFUSED x\x4eOSCRIPTx`,
	} {
		if got := newDB(t).do("EVAL", "return {err = ARGV[1]}", "1", "k", text); got.text != want {
			t.Errorf("%q came out as %q", text, got.text)
		}
	}
}
