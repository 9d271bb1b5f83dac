"""One FCallRO that waits for the libraries holds up the Go client's plain reads of whole chains, since it ignores PICKET NOWAIT.

Promise (the client's package): "a read that has to wait, or is large, never holds up one that does not". docs/commands.md: after
PICKET NOWAIT a read gets WOULDWAIT if it needs another node.
Steps: two chains on separate nodes. The members of slot 0's chain are killed. One goroutine calls FCallRO on the whole chain, one
call a second. Another calls Get on a clean key of the whole chain, with a deadline of 500 ms.
Expected: each Get succeeds. Comes: for about half of the time they wait, and fail at their deadline.
--control has the first goroutine call Get on the dead chain, which waits just as long. PICKET_SRC names the project's checkout.
"""
import time
from lib import CONTROL, Cluster, run, say
from callers_lib import shop, talk

LIBRARY = "#!lua name=shop\nredis.register_function{function_name='price', callback=function() return 1 end, flags={'no-writes'}}"
BODY = """fmt.Println("ready")
	fmt.Scanln()
	go func() {
		for ctx.Err() == nil {
			second, stop := context.WithTimeout(ctx, time.Second)
			if len(os.Args) > 3 {
				store.Get(second, os.Args[3])
			} else {
				store.FCallRO(second, "price", os.Args[2:3])
			}
			stop()
		}
	}()
	calls, failed := 0, 0
	for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(10 * time.Millisecond) {
		short, stop := context.WithTimeout(ctx, 500*time.Millisecond)
		if _, err := s.Store.Get(short, os.Args[2]); err != nil {
			failed++
		}
		stop()
		calls++
	}
	fmt.Println(failed, calls)"""


def story():
    with Cluster(6, 2, init=["--replicas=3"]) as c:
        doomed, whole = c.members(0), c.members(1)
        assert not set(doomed) & set(whole)
        assert c.conn(whole[0]).many([("FUNCTION", "LOAD", LIBRARY), ("SET", c.keys[1], 1)]) == ["shop", "OK"]
        program = talk(shop(c, BODY) + [c.keys[1]] + [c.keys[0]] * CONTROL)
        assert program.stdout.readline() == "ready\n"
        c.stop(*doomed)
        time.sleep(3)
        failed, calls = map(int, program.communicate("\n", timeout=70)[0].split())
        say(failed, "of", calls, "calls of Get failed")
        if failed > 2:
            return f"{failed} of {calls} reads of a clean key on a whole chain took over 500 ms"


run(story)
