"""Scripts that give other results than in Valkey 9.1, in ways that docs/scripts.md does not list. Control: smaller forms of them."""
from lib import CONTROL, Cluster, run

n = 100 if CONTROL else 230
CASES = {  # Each has Valkey's result.
    "log": ("return math.floor(math.log(81) / math.log(3))", 4) if CONTROL else ("return math.floor(math.log(243) / math.log(3))", 4),
    "arguments": ("return select('#'," + ",".join("1" * n) + ")", n),
    "elseif": ("local x = 50 if x == 0 then return 0 " + "".join(f"elseif x == {i} then return {i} " for i in range(1, 2 * n)) + "end", 50),
    "acl_check_cmd": ("return true" if CONTROL else "return redis.acl_check_cmd('get', KEYS[1])", 1),
}


def story():
    with Cluster(1, 1, ["--replicas=1"]) as c:
        got = {name: c.ask("n1", "EVAL", source, 1, "k") for name, (source, _) in CASES.items()}
        return "; ".join(f"{name}: {str(got[name])[:90]}, not {want}" for name, (_, want) in CASES.items() if got[name] != want)


run(story)
