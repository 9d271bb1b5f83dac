"""A planned restart. valkey-glide sends batches of SET 1, SET 2, GET on one key. The node that stops gives a pipeline no MOVED, so glide keeps
its old map until the connection closes. It then sends each command of a batch to a node of its own, and all of those forward them.
The batch succeeds, and has run out of order. In the control no node is restarted. Needs test/clients/node_modules."""
from lib import *

CLIENT = """
const glide = require("@valkey/valkey-glide"), [port, seconds] = process.argv.slice(1), end = Date.now() + 1000 * seconds;
glide.Logger.init("off");
(async () => {
  const db = await glide.GlideClusterClient.createClient({addresses: [{host: "127.0.0.1", port: +port}], requestTimeout: 5000});
  const done = [];
  await Promise.all([...Array(10)].map(async () => {
    while (Date.now() < end) {
      const key = "k" + Math.random(), batch = new glide.ClusterBatch(false).set(key, "1").set(key, "2").get(key);
      await db.exec(batch, true).then((replies) => done.push([key, replies[2]]), () => {});
      await new Promise((r) => setTimeout(r, 10));
    }
  }));
  process.stdout.write(JSON.stringify(done), () => process.exit());
})();
"""


def story():
    with Cluster(6, 12) as c:
        client = subprocess.Popen(["node", "-e", CLIENT, str(c.ports["n1"]), "22"], stdout=subprocess.PIPE,
                                  cwd=os.path.join(os.environ["PICKET_SRC"], "test/clients"))
        for node in () if CONTROL else ("n2", "n3", "n4"):
            time.sleep(2)
            c.stop(node, how=signal.SIGTERM)
            time.sleep(1)
            c.start(node)
        done = json.loads(client.communicate(timeout=60)[0])
        db = c.conn("n1")
        stale, undone = sum(read != "2" for _, read in done), sum(db.ask("GET", key) != "2" for key, _ in done)
        say(len(done), "batches succeeded")
        if stale or undone:
            return f"of the batches that succeeded, {stale} read a value from before their own SET, and {undone} left the earlier SET's value for good"


run(story)
