"""Promise (docs/use/commands.md, Limits): going over a limit is an ERR that names it.
Steps: MULTI, an MGET of 1.5 MB, 130 LCSs that are each within their limit, EXEC. There is no script.
Expected: an error that names the limit. Comes: the connection closes. --control leaves the MGET out."""
from lib import CONTROL, Cluster, run, say


def story():
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        conn = c.conn("n1", 20)
        assert conn.ask("MSET", "{t}save", "x" * 500_000, "{t}a", "a" * 1024, "{t}b", "b" * 1024) == "OK"
        large = [] if CONTROL else [["MGET", *["{t}save"] * 3]]
        try:
            say(str(conn.many([["MULTI"], *large, *[["LCS", "{t}a", "{t}b"]] * 130, ["EXEC"]])[-1])[-200:])
        except OSError as error:
            return f"no error, but: {error}"


run(story)
