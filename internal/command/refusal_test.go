package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/model/kv"
)

func TestARefusalsEvidenceIsShortText(t *testing.T) {
	d, key := newDB(t), "{t}"+strings.Repeat("k", 200)
	d.do("SET", key, "\"\r\n+OK\xff"+strings.Repeat("v", 1000))
	want := `-REFUSED step 1: REQUIRE EQ on GET does not hold: key "` + key[:128] + `"..., found "\"\r\n+OK\xff` + strings.Repeat("v", 57) + `"...`
	d.want("TXN {t} id 5 REQUIRE EQ x GET "+key, want, "DEL "+key, ":1", "TXN {t} id 5 REQUIRE EQ x GET "+key, want, "OUTCOME {t} id", want)
}

func TestNoEvidenceOutlastsAnErasure(t *testing.T) {
	const reason = "-REFUSED step 1: GIVE has too little to take"
	for _, newID := range []func() string{uuid.NewString, func() string { return uuid.Must(uuid.NewV7()).String() }} {
		d, order, gift, theft := newDB(t), newID(), newID(), newID()
		transfer := "TRANSFER {ann} " + gift + " 4 GIVE {ann}w {bob}w 99999999"
		d.want("SET {ann}w 7654321", "+OK",
			"TXN {ann} "+order+" 3 SPEND {ann}w 99999999", `-REFUSED step 1: SPEND has too little to take: key "{ann}w", found "7654321"`,
			transfer, reason+`: key "{ann}w", found "7654321"`, "TAGERASE {another}", "*[:0 :0]",
			"OUTCOME {ann} "+gift, reason+`: key "{ann}w", found "7654321"`,
			"TRANSFER {bob} "+theft+" NOWAIT 4 GIVE {ann}w {bob}w 99999999", "+PENDING")
		d.finish(LastSerial(d.state))
		d.want("OUTCOME {bob} "+theft, reason, "TAGERASE {ann}", "*[:1 :0]",
			"OUTCOME {ann} "+order, said(errErasedRefused), transfer, reason, "OUTCOME {ann} "+gift, reason, transfer+"9", said(errReusedRefused))
		if rows := new(Redactor).Redact(d.state.Dump()); bytes.Contains(rows, []byte("7654321")) || bytes.Contains(rows, []byte("{ann}")) {
			t.Errorf("a backup would have %q", rows)
		}
	}
}

func TestEvidenceIsOnlyForWhoMayReadTheKey(t *testing.T) {
	const guard, count, gift = "TXN {a}n id 5 REQUIRE EQ x GET {a}pin", "TXN {a}n id 5 REQUIRE EQ 9 STRLEN {a}pin", "TRANSFER {a}n id 4 GIVE {b}n {a}pin 9223372036854775807"
	for _, c := range []struct {
		rules, request string
		shown          bool
	}{
		{"~* +txn +get", guard, true},
		{"~* +txn", guard, false},
		{"~*n %W~*pin +@all", count, true},
		{"~{?}n %W~*pin +@all", count, false},
		{"~{?}n %W~*pin +@all", gift, false},
		{"~* +transfer", gift, true},
	} {
		user, err := acl.Limited("u", c.rules)
		if err != nil {
			t.Fatal(err)
		}
		for _, first := range []*acl.User{user, nil} {
			state := kv.NewMemory()
			runAs(t, nil, state, "SET {a}pin 4711")
			runAs(t, first, state, c.request)
			if got := runAs(t, user, state, c.request); !strings.HasPrefix(got, "-REFUSED") || strings.Contains(got, "found") != c.shown {
				t.Errorf("%s: %s gets %q", c.rules, c.request, got)
			}
		}
	}
}

func TestASpentItemLeavesTheBag(t *testing.T) {
	d := newDB(t)
	d.want("HSET {a}bag potion 3 arrow 2 gem 1", ":3",
		"TXN {a} 1 4 HSPEND {a}bag potion 2 2 HLEN {a}bag", "*[:1 :3]",
		"TXN {a} 2 2 INCR {a}n 4 HSPEND {a}bag potion 2", `-REFUSED step 2: HSPEND has too little to take: key "{a}bag", found "1"`,
		"TXN {a} 3 4 HSPEND {a}bag potion -1", said(inStep(1, errGiveAmount)),
		"TXN {a} 4 4 HSPEND {a}bag potion 1 2 HLEN {a}bag 2 GET {a}n", "*[:0 :2 nil($-1)]",
		"TRANSFER {a} 5 NOWAIT 6 HGIVE {a}bag {b}bag arrow 2 PRUNE 5 HGIVE {a}bag {b}bag gem 1", "+PENDING",
		"HGETALL {a}bag", `*["gem" "0"]`)
	d.checkCounts()
}
