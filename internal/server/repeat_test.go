package server

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/tallow-arcade/picket/internal/command/script"
)

const (
	attemptOnly = " (this attempt only)"
	pay         = "return(redis.call([[incr]],KEYS[1]))"
	payLibrary  = "#!lua name=shop\nredis.register_function('pay', function(KEYS) " + pay + " end)\n"
)

var (
	paySHA          = script.SHA([]byte(pay))
	orderBySource   = "TXN t1:{b} id 4 EVAL " + pay + " 1 t1:{b}"
	orderBySHA      = "TXN t1:{b} id 4 EVALSHA " + paySHA + " 1 t1:{b}"
	orderByFunction = "TXN t1:{b} id" + strings.Repeat(" 4 FCALL pay 1 t1:{b}", 20)
)

// Each mishap makes an order's repeat one that could not run. A new one of those must be told so for this attempt only.
func TestNoMishapMakesAPaidOrderLookUnpaid(t *testing.T) {
	type scene struct {
		*cluster
		root *client
	}
	flush := func(s scene) { s.root.send("SCRIPT FLUSH").want("+OK") }
	for name, test := range map[string]struct {
		order, repeat, user string
		mishap              func(scene)
		instead             string // of the first reply, if the ID cannot be looked up
	}{
		"the script is forgotten":    {order: orderBySHA, mishap: flush},
		"it first came as source":    {order: orderBySource, repeat: strings.Replace(orderBySHA, paySHA, strings.ToUpper(paySHA), 1), mishap: flush},
		"and the user has rules too": {order: orderBySHA, user: "t1", mishap: flush},
		"the function is deleted":    {order: orderByFunction, user: "t1", mishap: func(s scene) { s.root.send("FUNCTION FLUSH").want("+OK") }},
		"the library has grown": {order: orderByFunction, mishap: func(s scene) {
			s.root.send(wire("FUNCTION", "LOAD", "REPLACE", payLibrary+strings.Repeat("-", 240<<10))).want("$4 shop")
		}},
		"the user lost the key": {order: orderBySource, user: "t2", instead: "-NOPERM"},
		"or the command":        {order: orderBySource, user: "shop", instead: "-NOPERM"},
		"or may only read":      {order: "FCALL txn 1" + orderBySource[len("TXN"):], user: "viewer", instead: "-NOPERM"},
	} {
		t.Run(name, func(t *testing.T) {
			asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
				root := as("root").send(wire("SCRIPT", "LOAD", pay), wire("FUNCTION", "LOAD", payLibrary)).want("$40 ...", "$4 shop")
				first, wallet := root.send(test.order).reply(), root.send("GET t1:{b}").reply()
				if first[0] != '*' {
					t.Fatalf("the order got %s", first)
				} else if test.mishap != nil {
					test.mishap(scene{c, root})
				}
				shop, repeat := as(cmp.Or(test.user, "root")), cmp.Or(test.repeat, test.order)
				wantHedged := func(request, word string) {
					t.Helper()
					got := shop.send(request).reply()
					if !strings.HasPrefix(got, word) || !strings.HasSuffix(got, attemptOnly) || strings.Contains(got, "(TXN step") {
						t.Errorf("%.40s got %s", request, got)
					}
				}
				if test.instead != "" {
					wantHedged(repeat, test.instead)
				} else {
					shop.send(repeat, "MULTI", repeat, "EXEC").want(first, "+OK", "+QUEUED", "*1 "+first)
				}
				wantHedged(strings.Replace(repeat, " id ", " new ", 1), "-")
				root.send("GET t1:{b}", "OUTCOME t1:{b} new").want(wallet, "$-1")
			})
		})
	}
}

func TestEveryRequestAboutAnIDIsDeniedForThatAttemptOnly(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		for _, request := range []string{orderBySHA, orderByFunction, "TRANSFER {b} id 4 GIVE {b} {a} 1", "OUTCOME {b} id"} {
			c.connect("d").send(request).want("-NOAUTH Authentication required." + attemptOnly)
			as("keyless").send(request).want("-NOPERM No permissions to access a key" + attemptOnly)
		}
	})
}

func TestAnExecWithANewCallThatHasNoCodeAppliesNothing(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := as("root").send(wire("FUNCTION", "LOAD", payLibrary+strings.Repeat("-", 240<<10))).want("$4 shop")
		exec := func(calls ...string) *client {
			root.send("MULTI", "INCR t1:{b}").want("+OK", "+QUEUED")
			for _, call := range calls {
				root.send(call).want("+QUEUED")
			}
			return root.send("EXEC", "EXISTS t1:{b}")
		}
		const aborted = "-EXECABORT Transaction discarded because of: NOSCRIPT..."
		exec(orderBySHA).want(aborted, ":0")
		exec("EVALSHA "+paySHA+" 1 t1:{b}").want(aborted, ":0")
		exec(orderByFunction).want("-ERR request exceeds...", ":0")
		exec(slices.Repeat([]string{"FCALL pay 1 t1:{b}"}, 20)...).want("-ERR request exceeds...", ":0")
	})
}
