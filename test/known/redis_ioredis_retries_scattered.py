"""A limit of ioredis (docs/use/commands.md, "Client libraries"). It has sent SET 1, SET 2, GET of one key in one tick, on one connection, and that node is killed.
It sends each again to a node that it picks at random, and all of those forward them. All succeed, out of order.
In the control no node is killed. Needs test/clients/node_modules."""
from lib import *

CLIENT = """
const {Cluster} = require("ioredis"), [port, seconds] = process.argv.slice(1), end = Date.now() + 1000 * seconds;
const db = new Cluster([{host: "127.0.0.1", port: +port}]), done = [];
db.on("error", () => {});
const timer = setInterval(() => {
  const key = "k" + Math.random();
  Promise.all([db.set(key, "1"), db.set(key, "2"), db.get(key)]).then((replies) => done.push([key, replies[2]]), () => {});
  if (Date.now() > end) clearInterval(timer), setTimeout(() => process.stdout.write(JSON.stringify(done), () => process.exit()), 3000);
}, 5);
"""


def story():
    with Cluster(6, 1) as c:
        client = subprocess.Popen(["node", "-e", CLIENT, str(c.ports[c.members(0)[0]]), "15"], stdout=subprocess.PIPE,
                                  cwd=os.path.join(os.environ["PICKET_SRC"], "test/clients"))
        for _ in range(0 if CONTROL else 2):
            time.sleep(3)
            head = c.members(0)[0]
            c.stop(head)
            time.sleep(2)
            c.start(head)
        done = json.loads(client.communicate(timeout=60)[0])
        db = c.conn("n1")
        stale, undone = sum(read != "2" for _, read in done), sum(db.ask("GET", key) != "2" for key, _ in done)
        say(len(done), "triples succeeded")
        if stale or undone:
            return f"of the triples that succeeded, {stale} read a value from before their own SET, and {undone} left the earlier SET's value for good"


run(story)
