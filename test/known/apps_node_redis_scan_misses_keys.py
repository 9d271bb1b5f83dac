"""node-redis's own cluster-wide scan() ends with no error and without the keys of a node that stopped meanwhile. Control: no node stops.

--kill uses SIGKILL for SIGTERM, --merge changes the number of chains instead, and --glide tries valkey-glide's scan. NODE_DIR has node_modules (default: test/clients)."""
import sys
import json, os, signal, subprocess, time
from lib import CONTROL, Cluster, run, say, slot
from callers_lib import SRC, reshape, status

PROGRAM = r'''
import { createCluster } from "redis";
import { once } from "node:events";
const port = Number(process.argv[1]), seen = new Set(), glide = process.argv[2] == "glide" && await import("@valkey/valkey-glide");
const c = glide ? await glide.GlideClusterClient.createClient({ addresses: [{ host: "127.0.0.1", port }], requestTimeout: 3000 })
                : await createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).on("error", () => {}).connect();
glide && glide.Logger.setLoggerConfig("off");
let cursor = glide ? new glide.ClusterScanCursor() : "0", paused = false, keys;
try {
  do {
    if (glide) [cursor, keys] = await c.scan(cursor, { count: 20 }); else ({ cursor, keys } = await c.scan(cursor, { COUNT: 20 }));
    keys.forEach((key) => seen.add(key));
    if (!paused && seen.size > 1500) {
      paused = true;
      console.log(JSON.stringify([...seen]));
      await once(process.stdin, "data");
      for (let i = 0; i < 300; i++) // The program's other work goes on.
        await Promise.race([c.set(`key${i}`, "1").catch(() => {}), new Promise((done) => setTimeout(done, 100))]);
    }
  } while (glide ? !cursor.isFinished() : cursor != "0");
  console.log(seen.size);
} catch (error) { console.log("error", error.message); }
process.exit();
'''


def story():
    with Cluster(5, 10) as c:
        assert set(c.conn("n1", 30).many([("SET", f"key{i}", 1) for i in range(3000)])) == {"OK"}
        p = subprocess.Popen(["node", "--input-type=module", "-e", PROGRAM, str(c.ports["n1"]), "glide" if "--glide" in sys.argv else "redis"], text=True,
                             stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=os.environ.get("NODE_DIR", SRC + "/test/clients"))
        try:
            met = {slot(key) for key in json.loads(p.stdout.readline())}
            chains = status(c)["chains"]
            visited = {chain["members"][0] for chain in chains if any(chain["slots"][0] <= s <= chain["slots"][1] for s in met)}
            node = [chain["members"][0] for chain in chains if chain["members"][0] not in visited][-1]
            say("the scan has been to", sorted(visited), "and not to", node)
            if CONTROL:
                pass
            elif "--merge" in sys.argv:
                reshape(c, 3)
            else:
                c.send(signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM, node)
                time.sleep(0.5)
            said = p.communicate("\n", timeout=120)[0].strip().splitlines()[-1]
        finally:
            p.kill()
        say(said)
        if not said.startswith("error") and int(said) != 3000:
            return f"the scan ended with no error, and met {said} keys of 3000"


run(story)
