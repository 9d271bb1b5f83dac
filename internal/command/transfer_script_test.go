package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/acl"
	"github.com/tallow-arcade/picket/internal/command/script"
	"github.com/tallow-arcade/picket/internal/model/format"
	"github.com/tallow-arcade/picket/internal/model/kv"
	"github.com/tallow-arcade/picket/internal/model/view"
)

// The scripts have no spaces, so that a request can be written as one line.
const (
	credit        = "redis.call('INCRBY',KEYS[1],ARGV[1])"
	creditAndFail = credit + ";return{err='REFUSED\\32closed'}"
)

func (d *db) finishAll() {
	d.t.Helper()
	for pending := d.pending(); len(pending) > 0; pending = d.pending() {
		d.finish(pending[0].number)
	}
	d.checkCounts()
}

// sendAs checks a request as a node does, and then runs it.
func (d *db) sendAs(rules, line string) string {
	d.t.Helper()
	user, err := acl.Limited("shop", rules)
	words := toArgs(strings.Fields(line)...)
	var r Request
	if err == nil {
		err = r.Parse(words)
	}
	if err != nil {
		d.t.Fatalf("%v", err)
	}
	r.SetUser(user)
	if err := r.Permit(words); err != nil {
		return "-" + err.Error()
	}
	effects, reply := r.Execute(d.state, kv.Turn{Time: d.now, Chains: 1, Format: d.format}, RESP2, nil)
	d.state.Apply(effects)
	return strings.TrimSpace(string(reply))
}

func TestATransferWithNoGiveRunsOnceForItsHome(t *testing.T) {
	twin := "{r:0}"
	for n := 1; view.SlotOf([]byte(twin)) != view.SlotOf([]byte("{receipt}")); n++ {
		twin = fmt.Sprintf("{r:%d}", n)
	}
	const steps = " refund NOWAIT 3 DECRBY {p}coins 500"
	d := newDB(t)
	d.want("TRANSFER {receipt}"+steps, "+PENDING", "TRANSFER {receipt}"+steps, "+PENDING",
		"TAGERASE {receipt}", "-"+ErrTransferPending.Error())
	if home := d.pending()[0].Home(); d.request.Parse(toArgs(strings.Fields("TRANSFER {receipt}"+steps)...)) != nil || d.request.Slot() != home {
		t.Errorf("it is routed to slot %d, and its home is %d", d.request.Slot(), home)
	}
	d.finishAll()
	d.want("TRANSFER {receipt}"+steps, "+DONE", "GET {p}coins", `"-500"`, "OUTCOME {receipt} refund", "+DONE",
		"TRANSFER {receipt} refund 3 DECRBY {p}coins 501", "-"+errReusedApplied.Error(),
		"TRANSFER "+twin+steps, "+PENDING") // Another receipt of the same slot has a refund of its own.
	d.finishAll()
	d.want("GET {p}coins", `"-1000"`, "TRANSFER {p} id 3 SPEND {p}coins 1", "-"+errNothingAway.Error())
}

func TestAFailedScriptLeavesNothingAndRefundsTheHome(t *testing.T) {
	long := strings.Repeat("x", 20_000)
	for source, want := range map[string]string{
		creditAndFail:                                      "-REFUSED closed (TXN step 4)",
		credit + ";while(true)do(type)(1)end":              "-" + script.ErrTooManySteps.Error(),
		credit + ";redis.call('SET','{a}coins',9)":         "-ERR Script attempted to access a key",
		credit + ";return{err='UNAVAILABLE'}":              "-ERR script: UNAVAILABLE",
		credit + ";return{err='" + long + "'}":             "-" + strings.Repeat("x", maxScriptError-20),
		`return{err='REFUSED\32step\0321:\32key\32\"k\"'}`: "-ERR script: REFUSED step 1",
		"(": "-ERR Error compiling",
	} {
		line := "TRANSFER {a} id NOWAIT 4 GIVE {a}coins {b}coins 3 3 SPEND {a}coins 2 4 GIVE {a}coins {house}coins 1 5 EVAL " + source + " 1 {b}gems 5 5 XADD {a}log * n 1"
		d := newDB(t)
		d.want("SET {a}coins 10", "+OK", line, "+PENDING", "GET {a}coins", `"4"`)
		d.finishAll()
		if got := d.say(line); !strings.HasPrefix(strings.Replace(got, "-ERR x", "-x", 1), want) || len(got) > 2*maxScriptError {
			t.Errorf("%s: got %.700s, want %s", source, got, want)
		}
		d.want("GET {a}coins", `"10"`, "DBSIZE", ":1")
	}
}

// The outcome is kept at home and away, and no erasure removes it.
func TestAScriptsErrorKeepsNoData(t *testing.T) {
	const name = "redis.call('GET',KEYS[1])"
	for source, want := range map[string]string{
		"return{err=" + name + "}":                                            "-ERR ... (TXN step 1)",
		"return{err=ARGV[1]..KEYS[1]}":                                        "-ERR ... (TXN step 1)",
		`return{err='REFUSED\32for\32'..` + name + "}":                        "-REFUSED for ... (TXN step 1)",
		`return{err=string.format('REFUSED\32%s!',` + name + ")}":             "-REFUSED ... (TXN step 1)",
		`local f=function(s)return{err='REFUSED\32'..s}end;return(f('shut'))`: "-REFUSED shut (TXN step 1)",
		"return(redis.error_reply('shut'))":                                   "-ERR shut (TXN step 1)",
		"error('no:'.." + name + ")":                                          "-ERR user_script:1: no:... script: ",
		"error({err=" + name + "})":                                           "-ERR ... script: ",
		"return(_G[" + name + "])":                                            "-ERR ",
		"return(string[" + name + "]())":                                      "-ERR ",
		"redis.call(" + name + ")":                                            "-ERR Unknown Redis command called from script",
		"redis.call('EXPIRE',KEYS[1],5," + name + ")":                         "-ERR Unsupported option ... script: ",
		"redis.call('EXPIRE',KEYS[1],5,'\\n'.." + name + ")":                  "-ERR Unsupported option ",
		"redis.call('HGET',KEYS[1],'field')":                                  "-WRONGTYPE Operation against a key holding the wrong kind of value script: ",
		"return{err=redis.pcall('INCR',KEYS[1]).err.." + name + "}":           "-ERR value is not an integer or out of range... (TXN step 1)",
	} {
		d := newDB(t)
		d.want("SET {Lovelace}name Lovelace", "+OK")
		d.append(nil, toArgs("TRANSFER", "{r}", "pay", "NOWAIT", "5", "EVAL", source, "1", "{Lovelace}name", "Lovelace"))
		d.finishAll()
		d.say("TAGERASE {Lovelace}")
		if got := d.say("OUTCOME {r} pay"); !strings.HasPrefix(got, want) || strings.Contains(string(d.state.Dump()), "Lovelace") {
			t.Errorf("%s: got %s, want %s, and no trace of the player", source, got, want)
		}
	}
}

// Clients would send the transfer again for ever, or elsewhere.
func TestCuttingAScriptsErrorDoesNotArmIt(t *testing.T) {
	for start, want := range map[string]string{
		`\255MOVED\0321\32a:1`: "-\xffMOVED 1 a:1",
		`\255UNAVAILABLE`:      "-\xffUNAVAILABLE",
		`NOS\255CRIPT`:         "-NOS\xffCRIPT",
		`a`:                    "-a" + strings.Repeat("é", maxScriptError/2-1) + "... ",
	} {
		line := "TRANSFER {a} id NOWAIT 4 EVAL return{err='" + start + strings.Repeat("é", 600) + "'} 1 {b}"
		d := newDB(t)
		d.want(line, "+PENDING")
		d.finishAll()
		if got := d.say(line); !strings.HasPrefix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAnAwayScriptRunsOnceWithAnyBudget(t *testing.T) {
	d := newDB(t)
	d.want("TRANSFER {r} pay NOWAIT 5 EVAL "+credit+";redis.call('INCR','{p}undeclared') 1 {p}coins 5 5 XADD {r}log 1-0 n 1", "+PENDING")
	delivery := d.pending()[0].Delivery(0, 0)
	var r Request
	if err := r.Parse(delivery); err != nil {
		t.Fatal(err)
	}
	want, _ := r.Execute(d.state, kv.Turn{}, RESP2, nil)
	for units := range kv.Budget(100) {
		if got, _ := r.Execute(d.state, kv.Turn{Budget: &units}, RESP2, nil); units.Spent() && got != nil || !units.Spent() && string(got) != string(want) {
			t.Fatalf("with %d units left:\n%q, want\n%q", units, got, want)
		}
	}
	d.append(nil, delivery)
	if found, _ := DeliveryIn(d.effects); !slices.Equal(found.Keys, []string{"{p}coins", "{p}undeclared"}) {
		t.Errorf("a restore finds that it has changed %q", found.Keys)
	}
	d.finishAll()
	d.want("GET {p}coins", `"5"`, "GET {p}undeclared", `"1"`, "XLEN {r}log", ":1")
}

func TestAnAwayScriptSeesNothingOverdue(t *testing.T) {
	d := newDB(t)
	d.want("SET {p}pass 7 PX 1", "+OK", "TRANSFER {r} pay NOWAIT 4 EVAL redis.call('INCR','{p}pass') 1 {p}other", "+PENDING")
	d.fallBehind()
	d.finishAll()
	d.want("OUTCOME {r} pay", "+DONE", "GET {p}pass", `"1"`)
}

func TestAPendingTransferKeepsItsCode(t *testing.T) {
	library := func(n int) oneLibrary {
		return oneLibrary(fmt.Sprintf("#!lua name=l\nredis.register_function('write', function(keys) redis.call('INCRBY', keys[1], %d) end)", n))
	}
	const call = "TRANSFER {r} call NOWAIT 4 FCALL write 1 {p}coins"
	d := newDB(t)
	d.library = library(1) + oneLibrary(" --"+strings.Repeat("x", maxTransferSize))
	d.want(call, "-"+OfAttempt(errCodeTooLarge).Error())
	d.library = ""
	d.want(call, "-ERR Function not found (step 1) (this attempt only)", "OUTCOME {r} call", "nil($-1)")
	d.library = library(1)
	d.want(call, "+PENDING")
	if steps := d.pending()[0].Steps(); steps != "4 FCALL write 1 {p}coins" {
		t.Errorf("an operator is shown %s", steps)
	}
	d.library = library(100)
	d.finishAll()
	for _, d.library = range []oneLibrary{library(100), "", library(1) + oneLibrary(" --"+strings.Repeat("x", 250<<10))} {
		d.want(call, "+DONE", "GET {p}coins", `"1"`)
	}

	bySource, bySHA := "TRANSFER {r} eval NOWAIT 5 EVAL "+credit+" 1 {p}coins 2", "TRANSFER {r} eval NOWAIT 5 EVALSHA "+script.SHA([]byte(credit))+" 1 {p}coins 2"
	d.want(bySHA, "-"+OfAttempt(ErrNoScript).Error(), bySource, "+PENDING")
	d.finishAll()
	d.want(bySHA, "+DONE", "GET {p}coins", `"3"`)
}

func TestTheNewFormsOfTransferWaitForFormatEleven(t *testing.T) {
	for _, steps := range []string{"2 INCR {b}n", "4 GIVE {a}coins {b}coins 1 5 EVAL " + credit + " 1 {b}n 1"} {
		d := newDB(t)
		d.want("SET {a}coins 1", "+OK")
		d.format = format.Eleven - 1
		if d.want("TRANSFER {a} id NOWAIT "+steps, "-"+OfAttempt(errNeedsEleven).Error()); len(d.effects) > 0 {
			t.Errorf("%s has had effects", steps)
		}
		d.format = format.Eleven
		d.want("TRANSFER {a} id NOWAIT "+steps, "+PENDING")
		d.format = format.Eleven - 1 // The next head has not heard yet.
		d.finishAll()
		d.want("TRANSFER {a} id "+steps, "+DONE", "GET {b}n", `"1"`)
	}
}

func TestAnAwayScriptKeepsToItsUsersRules(t *testing.T) {
	const shop = "~t1:* +transfer +eval"
	for _, c := range []struct{ rules, call, want string }{
		{shop, "'INCR',KEYS[1]", "+DONE"},
		{shop, "'INCR','t1:{p}other'", "+DONE"},
		{shop, "'INCR','t2:{p}coins'", "-ERR ACL failure in script: No permissions to access a key"},
		{shop + " -incr", "'INCR',KEYS[1]", "-ERR ACL failure in script: User shop has no permissions to run the 'incr' command"},
		{"~* +transfer +eval +txn|incr", "'INCR',KEYS[1]", "-ERR ACL failure in script: User shop"},
		{"~* +transfer +transfer|eval +transfer|incr", "'INCR',KEYS[1]", "+DONE"},
		{"~* +transfer +evalsha", "'INCR',KEYS[1]", "-NOPERM User shop has no permissions to run the 'eval' command"},
		{"~t1:{r} +transfer +eval", "'INCR',KEYS[1]", "-NOPERM No permissions to access a key"},
	} {
		d, line := newDB(t), "TRANSFER t1:{r} id NOWAIT 4 EVAL redis.call("+c.call+") 1 t1:{p}coins"
		d.sendAs(c.rules, line)
		d.finishAll()
		got := d.sendAs(c.rules, line)
		if !strings.HasPrefix(got, c.want) || (Size(d.state) == 1) != (c.want == "+DONE") {
			t.Errorf("%s, %s: got %s, and %d keys", c.rules, c.call, got, Size(d.state))
		}
	}
}

func TestAScriptsErrorIsHiddenFromANarrowerUser(t *testing.T) {
	const line = "TRANSFER t1:{r} id NOWAIT 4 EVAL return{err=redis.call('GET','t2:{p}secret')and'hush'} 1 t1:{p}coins"
	d := newDB(t)
	d.want("SET t2:{p}secret hush", "+OK", line, "+PENDING")
	d.finishAll()
	if got := d.say(line); !strings.Contains(got, "hush") {
		t.Errorf("its sender gets %s", got)
	}
	if got := d.sendAs("~t1:* +@all", line); got != "-"+errHiddenRefusal.Error() {
		t.Errorf("a tenant gets %s", got)
	}
}

func TestARefundShowsATenantsFeedNoScriptsError(t *testing.T) {
	const secret, hidden = "hush (TXN step 2)", "REFUSED for a reason that this user may not read (TXN step 2)"
	for _, c := range []struct{ sender, reader, want string }{
		{"~*", "~{t1*", hidden},
		{"~{t1* ~{t2*", "~{t1*", hidden},
		{"~{t1* ~{t2*", "~{t1* ~{t2*", secret},
	} {
		d := newDB(t)
		d.want("SET {t1}coins 5", "+OK", "SET {t2}secret hush", "+OK")
		d.sendAs(c.sender+" +@all", "TRANSFER {t1} id NOWAIT 4 GIVE {t1}coins {t2}coins 1 4 EVAL return{err=redis.call('GET',KEYS[1])and'hush'} 1 {t2}secret")
		parcel := d.pending()[0]
		settlement, err := parcel.Settlement(d.append(nil, parcel.Delivery(0, 0)))
		if err != nil {
			t.Fatal(err)
		}
		refund, _ := settlement.Execute(d.state, kv.Turn{Format: d.format}, RESP2, nil)
		keys, _ := acl.ParseKeys(c.reader)
		if page, _ := (Feed{keys: keys}).appendEntry(nil, kv.Entry{Effects: refund}); !strings.Contains(string(page), "\n"+c.want+"\r") {
			t.Errorf("sent by %s, and read by %s: %q", c.sender, c.reader, page)
		}
	}
	held := failure(heldBack{&leg{number: 1, goods: &goods{goodsKind: goodsKindOf([]byte("give"))}}})
	for _, r := range []request{deliveryIn(held.pack(nil)), {outcome: held.text, receipt: receipt("some")}} {
		if got := r.outcomeForOthers(); string(got) != string(r.outcome) {
			t.Errorf("%s is shown as %s", r.outcome, got)
		}
	}
}

func TestARehearsalHasAllThatAScriptMayUse(t *testing.T) {
	d := newDB(t)
	d.want("SET {p}open 1", "+OK", "TRANSFER {r} id NOWAIT 4 EVAL assert(redis.call('GET','{p}open')) 1 {p}coins", "+PENDING")
	rehearsal := NewRehearsal(d.pending())
	rehearsal.Apply(d.state.Dump())
	if !rehearsal.Run(d.pending()[0], kv.Turn{Time: d.now}) {
		t.Error("the script has missed its key")
	}
}

func TestARestoreIntoOtherChainsKeepsAScriptsRules(t *testing.T) {
	const line = "TRANSFER t1:{r} id NOWAIT 4 EVAL redis.call('INCR','t2:{p}coins') 1 t1:{p}coins"
	d, restored := newDB(t), newDB(t)
	d.sendAs("~t1:* +@all", line)
	reposting := NewReposting(view.Layout{{Range: view.Range{Last: view.SlotCount - 1}}}, 1)
	if _, _, err := reposting.Add(d.pending()[0], nil); err != nil {
		t.Fatal(err)
	}
	restored.state.Apply(reposting.Rows(0))
	restored.finishAll()
	if got := restored.say("OUTCOME t1:{r} id"); !strings.HasPrefix(got, "-ERR ACL failure in script") {
		t.Errorf("it ends with %s", got)
	}
}

func TestADoubtOfTheTimeEndsAScriptThatAsksForIt(t *testing.T) {
	d := newDB(t)
	d.want("TRANSFER {r} id NOWAIT 4 EVAL redis.call('SET',KEYS[1],redis.call('TIME')[1]) 1 {p}paid", "+PENDING")
	d.doubt = kv.Doubt{Span: 1 << 30, Bound: kv.Contested}
	if reply := d.append(nil, Patient(d.pending()[0].Delivery(0, 0))); !strings.Contains(string(reply), ErrInEscrow.Error()) || len(d.effects) > 0 {
		t.Errorf("a delivery that may wait gets %q", reply)
	}
	d.finishAll()
	d.want("OUTCOME {r} id", "-"+errTimeInDoubt.Error(), "DBSIZE", ":0")
}
