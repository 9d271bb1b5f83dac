"""Promise (docs/multi.md; docs/commands.md, Limits): going over a limit changes nothing, and aborts the EXEC.
Steps: MULTI, DECRBY of a wallet, a script that grants an item and goes over one of the interpreter's limits of size or depth, EXEC.
Expected: EXECABORT and a full wallet, as for a stack overflow. Comes: the wallet has paid, and there is no item.
--control overflows the stack by calls."""
from lib import CONTROL, Cluster, run, say

SOURCES = {"calls": "local function f() return 1 + f() end f()"} if CONTROL else {
    "unpack of 9,000": "local t = {} for i = 1, 9000 do t[i] = i end redis.call('SADD', KEYS[1] .. 's', unpack(t))",
    "string.byte": "string.byte(string.rep('x', 200000), 1, -1)",
    "cjson's depth": "cjson.decode(string.rep('[', 5000))",
    "a pattern's depth": "string.match(string.rep('a', 300), string.rep('a?', 300))",
}


def story():
    with Cluster(1, 1, init=["--replicas=1"]) as c:
        torn = []
        for name, source in SOURCES.items():
            coins, item = f"{{{name}}}coins", f"{{{name}}}item"
            replies = c.conn("n1").many([("SET", coins, 100), ("MULTI",), ("DECRBY", coins, 30),
                                         ("EVAL", "redis.call('SET', KEYS[1], 'sword') " + source, 1, item), ("EXEC",), ("MGET", coins, item)])
            say(name, replies[-1], repr(replies[-2])[:110])
            if replies[-1] == ["70", None]:
                torn.append(name)
        return torn and "paid and got nothing at: " + ", ".join(torn)


run(story)
