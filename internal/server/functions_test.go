package server

import (
	"testing"
	"time"
)

const counterLibrary = `#!lua name=counters
local calls = 0
redis.register_function('add', function(keys, args) return redis.call('INCRBY', args[2] or keys[1], args[1]) end)
redis.register_function('fail', function(keys) redis.call('INCR', keys[1]) error('late') end)
redis.register_function{function_name='calls', callback=function() calls = calls + 1 return calls end, flags={'no-writes'}}`

func loadCounters(root *client) *client {
	return root.send(wire("FUNCTION", "LOAD", "REPLACE", counterLibrary)).want("$8 counters")
}

func TestAFunctionInATxnRunsAtMostOnce(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		const txn = "TXN {b} id 2 INCR {b}n 5 FCALL add 1 {b} 5"
		root := as("root").send(txn, "EXISTS {b}n").want("-ERR Function not found (step 2)"+attemptOnly, ":0")
		loadCounters(root).send(txn, txn, "FCALL txn 1"+txn[3:]).want("*2 :1 :5", "*2 :1 :5", "*2 :1 :5")
		root.send(txn+"0", "FCALL fail 1 {b}", "GET {b}").want("-IDREUSED...", "-ERR user_script:4: late...", "$1 5")
		root.send("FCALL calls 0", "FCALL_RO calls 1 {b}", "FCALL calls 0").want(":1", ":1", ":1")

		queuing := as("root").send("MULTI", "FCALL add 1 {b} 1", "TXN {b} other 5 FCALL add 1 {b} 1").want("+OK", "+QUEUED", "+QUEUED")
		root.send(wire("FUNCTION", "LOAD", "REPLACE", "#!lua name=counters\nredis.register_function('add', function() return 77 end)")).want("$8 counters")
		queuing.send("EXEC", txn).want("*2 :77 *1 :77", "*2 :1 :5")
		root.send("FUNCTION DELETE counters", txn, "GET {b}").want("+OK", "*2 :1 :5", "$1 5")
		root.send(wire("FUNCTION", "LOAD", "#!lua name=x\nredis.register_function('TXN', type)")).want("-ERR Function TXN already exists")
	})
}

func TestATenantCanCallFunctionsButNotChangeOrReadThem(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		loadCounters(as("all"))
		for _, user := range []string{"t1", "viewer", "shop"} {
			as(user).send(wire("FUNCTION", "LOAD", "REPLACE", counterLibrary), "FUNCTION DELETE counters", "FUNCTION FLUSH").want("-NOPERM...", "-NOPERM...", "-NOPERM...")
		}
		as("root").send("PICKET.GETCATALOG x", wire("PICKET.SETCATALOG", "", counterLibrary)).want("-NOPERM only the cluster's...", "-NOPERM only the cluster's...")
		t1 := as("t1").send("FUNCTION LIST WITHCODE", "FUNCTION LIST").want("-NOPERM...", "*1 *6 $12 library_name $8 counters...")
		t1.send("FCALL add 1 t1:{b} 2", "FCALL add 1 t2:{b} 2", "FCALL add 1 t1:{b} 2 t2:{b}").want(":2", noKey, "-ERR ACL failure in script...")
		t1.send(wire("PICKET.FCALL", "add", "1", "t1:{b}", "2", counterLibrary)).want("-NOPERM...")
		as("viewer").send("FCALL calls 0", "FCALL add 1 k 1", "FCALL_RO add 1 k 1").want(":1", "-NOPERM...", "-ERR Can not execute a script with write flag...")
		as("shop").send("TXN k id 5 FCALL add 1 k 1").want(noCommand("shop", "fcall") + attemptOnly)
	})
}

func TestCallsAreRefusedInOrderWhileTheCatalogCannotBeRead(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		const txn = "TXN {a} id 5 FCALL add 1 {a} 5"
		root := loadCounters(as("root"))
		c.chains[0].damaged.Store(true)
		clock.Add(int64(2 * time.Second)) // The lease ends.
		as("root").send(wire("FCALL_RO", "return 1", "1", "{a}")).want("-UNAVAILABLE the functions cannot be read...")
		as("root").send("FCALL add 1 {a} 5", "INCR {a}").want("-UNAVAILABLE the functions cannot be read...", "-UNAVAILABLE...")
		as("root").send(txn).want("-UNAVAILABLE the functions cannot be read...")
		c.chains[0].damaged.Store(false)
		root.send(txn).want("*1 :5")
	})
}

func TestAReadOnlyUsersQueuedCallIsJudgedAsExecBindsIt(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		writing := as("viewer").send("MULTI", "GET k", "FCALL add 1 k 1").want("+OK", "+QUEUED", "+QUEUED")
		reading := as("viewer").send("WATCH k", "MULTI", "FCALL calls 1 k").want("+OK", "+OK", "+QUEUED")
		loadCounters(as("root"))
		writing.send("EXEC", "EXISTS k").want(noCommand("viewer", "fcall"), ":0")
		reading.send("EXEC").want("*1 :1")
	})
}

func TestALoadWithATicketUndoesNoLaterEdit(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := as("root")
		load := func(name, price string) string {
			ticket := root.send("FUNCTION LOAD TICKET").reply()[1:]
			return wire("FUNCTION", "LOAD", "TICKET", ticket, "#!lua name="+name+"\nredis.register_function('"+name+"', function() return "+price+" end)")
		}
		first := load("shop", "100")
		root.send(first, first).want("$4 shop", "$4 shop")
		second := load("shop", "200")
		root.send(load("other", "1"), second, first, "FCALL shop 0").want("$5 other", "$4 shop", "-STALE...", ":200")

		delayed := load("shop", "300")
		root.send(load("shop", "200"), delayed, "FCALL shop 0").want("$4 shop", "-STALE...", ":200")
		root.send("FUNCTION DELETE shop", second, "FUNCTION FLUSH", first).want("+OK", "-STALE...", "+OK", "-STALE...")
		root.send("FUNCTION LOAD TICKET x y", "FUNCTION LOAD TICKET y").want("-ERR value is not an integer...", "-ERR Unknown option...")
	})
}

func TestACallWaitsForTheLibrariesAtMostOnce(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		const refusal = "-UNAVAILABLE the functions cannot be read..."
		root := loadCounters(as("root"))
		c.chains[0].damaged.Store(true)
		clock.Add(int64(2 * time.Second)) // The lease ends.
		as("root").send("PICKET NOWAIT", "FCALL_RO calls 1 {a}").want("+OK", "-WOULDWAIT...")

		began := time.Now()
		for range 5 {
			root.send("FCALL add 1 {a} 5").want(refusal)
		}
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("five batches took %v", took)
		}
	})
}

func TestACallThatWaitsForTheLibrariesHoldsBackNoReplyThatIsReady(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := loadCounters(as("root"))
		c.chains[0].damaged.Store(true)
		clock.Add(int64(2 * time.Second)) // The lease ends.
		began := time.Now()
		root.send("PING", "SET a 1", "FCALL add 1 {a} 5").want("+PONG", "+OK")
		if took := time.Since(began); took > time.Second {
			t.Errorf("it took %v", took)
		}
		root.want("-UNAVAILABLE the functions cannot be read...")
	})
}

func TestACallWithNoLibraryIsNotForwarded(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := loadCounters(as("root"))
		c.chains[0].damaged.Store(true)
		clock.Add(int64(2 * time.Second)) // The lease ends.
		c.chains[1].hold()
		began := time.Now()
		root.send("FCALL add 1 {a} 5").want("-UNAVAILABLE the functions cannot be read...")
		if took := time.Since(began); took > 1500*time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestACallThatLayInTheInputStillWaitsForTheLibraries(t *testing.T) {
	asTenants(t, func(t *testing.T, c *cluster, as func(string) *client) {
		root := loadCounters(as("root"))
		c.chains[1].hold()
		clock.Add(int64(2 * time.Second)) // The lease ends.
		root.send("SET a 1", "WAIT 0 0", "FCALL add 1 {b} 5", "INCR {b}")
		time.Sleep(1400 * time.Millisecond)
		c.chains[1].commit()
		root.want("...", ":...", ":5", ":6")
	})
}
