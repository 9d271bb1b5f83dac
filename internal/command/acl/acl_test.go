package acl

import (
	"slices"
	"strings"
	"testing"
)

func TestUnsupportedRulesAreRefused(t *testing.T) {
	for rules, cause := range map[string]string{
		"": "no rules", "&news": "channels", "(~a +get)": "selectors", ">secret": "password", "nopass": "password", "+lpush": "no such command",
		"+@nothing": "no such category", "+get|x": "no such command", "+txn|nothing": "no such command", "%X~a": "must follow", "%~a": "must follow",
		"t2:*": "starts with", "~* ~a": "no effect", "~a\u200b": "does not show", "+": "no such command", strings.Repeat("~a ", MaxRules): "at most",
	} {
		if _, err := Limited("u", rules); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.20q: got %v, want %q", rules, err, cause)
		}
	}
}

func TestSteps(t *testing.T) {
	for rules, want := range map[string]string{
		"+@all":                    "set del hset get eval tagerase",
		"+@all -@dangerous -@hash": "set del get eval",
		"+@all -txn":               "",
		"+@all -txn|del":           "set hset get eval tagerase",
		"+@all -@write +txn":       "set del hset get eval",
		"+@write -del +txn":        "set hset tagerase",
		"+txn":                     "set del hset",
		"+txn -del":                "set hset",
		"+txn +set":                "set",
		"+txn|set +txn|@hash":      "set hset",
		"+txn|set +txn|del -del":   "set",
		"+txn|set -@all":           "",
	} {
		u, err := Limited("u", rules)
		if err != nil {
			t.Fatal(err)
		}
		var allowed []string
		for step := range strings.FieldsSeq("set del hset get eval tagerase unlisted") {
			if u.Permit("", "txn") == nil && u.Permit("txn", step) == nil {
				allowed = append(allowed, step)
			}
		}
		if got := strings.Join(allowed, " "); got != want {
			t.Errorf("%s allows the steps %q, want %q", rules, got, want)
		}
	}
}

func TestNamingOneWriteGrantsNoOther(t *testing.T) {
	for _, write := range []string{"spend", "hspend", "tagerase", "give", "hmove", "txn|incrby", "transfer|give"} {
		u, err := Limited("u", "+txn +transfer +"+write)
		if err != nil {
			t.Fatal(err)
		}
		for _, carrier := range carriers {
			if u.Permit(carrier, "set") == nil || u.PermitRequire(carrier, "get") == nil {
				t.Errorf("+%s allows other steps of a %s", write, carrier)
			}
		}
	}
}

func TestAShopThatMayRunScriptsKeepsItsSteps(t *testing.T) {
	u, err := Limited("shop", "+txn +transfer +@read +@scripting")
	if err != nil || u.Permit("txn", "spend") != nil || u.Permit("", "set") == nil {
		t.Errorf("it gets %v for a step, and %v for a plain write (%v)", u.Permit("txn", "spend"), u.Permit("", "set"), err)
	}
}

func TestATenantScansOnlyIfThatIsGrantedByName(t *testing.T) {
	for rules, want := range map[string]string{
		"~t1:* +@all":                    "",
		"~t1:* +@read +picket":           "",
		"~t1:* +scan +picket|scan +@all": "scan picket|scan",
		"~t1:* +keys -@read +@read":      "",
		"~t1:* +@all +randomkey":         "randomkey",
		"%R~* %W~t1:* +@all":             "scan keys randomkey picket|scan",
		"%W~* +@all":                     "",
	} {
		user, err := Limited("u", rules)
		if err != nil {
			t.Fatal(err)
		}
		allowed := slices.DeleteFunc(slices.Clone(scans), func(name string) bool { return user.Permit("", name) != nil })
		if got := strings.Join(allowed, " "); got != want {
			t.Errorf("%s may run %q, and not %q", rules, got, want)
		}
	}
}

func TestATenantGetsTheFeedOnlyIfItsPatternsSayWhichTagsAreItsOwn(t *testing.T) {
	const refused = "refused"
	for patterns, want := range map[string]string{
		"~{t1:*":                   "t1:p t1:pq",
		"%R~{t1:*}:wallet %W~t2:*": "t1:p t1:pq",
		"~shop:{t1:p}:* ~config":   "t1:p",
		"~{t1:* %W~{t2:*":          "t1:p t1:pq",
		"~{*}:wallet":              "t1:p t1:pq t2:p",
		"%R~* ~t1:*":               "t1:p t1:pq t2:p",
		"~t1:*":                    refused,
		"~{t1:* %R~catalog:*":      refused,
		"~{t[13]:*":                refused,
		"~{*:p}*":                  refused,
		"~{}*":                     refused,
	} {
		user, err := Limited("u", patterns+" +@all")
		if err != nil {
			t.Fatal(err)
		}
		tags := slices.DeleteFunc([]string{"t1:p", "t1:pq", "t2:p"}, func(tag string) bool { return !user.Keys().MayReadInTag([]byte(tag)) })
		if user.Permit("", "picket|feed") != nil {
			tags = []string{refused}
		}
		if got := strings.Join(tags, " "); got != want {
			t.Errorf("%s: got %q, want %q", patterns, got, want)
		}
	}
}
