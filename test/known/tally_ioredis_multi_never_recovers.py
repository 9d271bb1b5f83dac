"""Once a node has forgotten a script, every ioredis multi() with it is aborted for as long as the connection lasts.
In the control the node keeps the script. Needs test/clients/node_modules."""
import json, os, subprocess
from lib import CONTROL, Cluster, run, say

CLIENT = """
const {Cluster} = require("ioredis"), [port, forget] = process.argv.slice(1), db = new Cluster([{host: "127.0.0.1", port: +port}]);
db.defineCommand("pay", {numberOfKeys: 1, lua: "return redis.call('DECRBY', KEYS[1], 300)"});
const buy = () => db.multi().pay("{p}wallet").incr("{p}swords").exec().then(() => "bought", (error) => error.message);
(async () => {
  await db.set("{p}wallet", 9000);
  await buy();
  if (forget) await Promise.all(db.nodes().map((node) => node.script("FLUSH")));
  const said = [];
  for (let i = 0; i < 10; i++) said.push(await buy());
  process.stdout.write(JSON.stringify(said), () => process.exit());
})();
"""


def story():
    with Cluster(3, 1, init=["--replicas=3"]) as c:
        said = json.loads(subprocess.check_output(["node", "-e", CLIENT, str(c.ports["n1"]), *([] if CONTROL else ["forget"])],
                                                  cwd=os.path.join(os.environ["PICKET_SRC"], "test/clients"), timeout=30))
    say(said.count("bought"), "of 10 bought")
    if "bought" not in said:
        return f"all 10 purchases got {said[-1]!r}"


run(story)
