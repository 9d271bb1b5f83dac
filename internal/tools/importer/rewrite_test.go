package importer

import (
	"errors"
	"strings"
	"testing"
)

func TestRules(t *testing.T) {
	rules, err := ParseRules([]string{`wallet:(\d+)={p:$1}:wallet`, `(?P<id>\d+)|x(.*) = {${id}}$2_$$`})
	must(t, err)
	for key, want := range map[string]string{"wallet:42": "{p:42}:wallet", "wallet:42:old": "wallet:42:old", "7": "{7}_$", "x\xff\n": "{}\xff\n_$", "7y": "7y"} {
		if got := rules.apply(key); got != want {
			t.Errorf("%q becomes %q, want %q", key, got, want)
		}
	}
	for _, bad := range []string{"a", "a=", "a=b=c", "a=>b", "(a=b", "a)(b=c", "(a)=$2", "(a)=$x", "(a)={p:}"} {
		if _, err := ParseRules([]string{bad}); err == nil {
			t.Errorf("%q is accepted", bad)
		}
	}
}

func TestNamesThatCollideAreRefusedAndNothingIsLost(t *testing.T) {
	s := newSides(t)
	s.Rewrite, _ = ParseRules([]string{`wallet:(\d+)={p:$1}:wallet`})
	s.Replace = true
	s.repeat(s.redis, wallets, "'SET', 'wallet:' .. i, i")
	s.run(s.redis, "SET {p:7}:wallet other")
	if _, err := Run(t.Context(), s.Options); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), `"wallet:7"`) {
		t.Fatalf("got %v", err)
	}
	s.expectInPicket(nil)

	expectWallet := func(want string) {
		t.Helper()
		if got, keys := s.picket.Get(t.Context(), "{p:7}:wallet").Val(), s.picket.DBSize(t.Context()).Val(); got != want || keys != wallets {
			t.Fatalf("the wallet is %q, among %d keys", got, keys)
		}
	}
	s.run(s.redis, "DEL {p:7}:wallet")
	s.finish()
	expectWallet("7")
	f := s.follow()
	f.reach(Safe)
	s.run(s.redis, "RENAME wallet:7 {p:7}:wallet", "INCR {p:7}:wallet")
	f.reach(Safe)
	s.run(s.redis, "SET wallet:7 other")
	f.expectRefusal(`"wallet:7"`)
	expectWallet("8")
}
