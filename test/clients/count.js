// Counts in many slots with ioredis until the key "stop" exists. Any error or wrong count ends it.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { Cluster } from "ioredis";

const [host, port] = process.argv.slice(2);
const store = new Cluster([{ host, port: Number(port) }], { scaleReads: "all" });
const keys = Array.from({ length: 50 }, (_, n) => `js:${n}`);
for (let round = 1; !(await store.exists("stop")); round++) {
  await Promise.all(keys.map(async (key) => {
    assert.equal(await store.incr(key), round);
    assert.equal(await store.get(key), String(round));
  }));
  if (round === 1) console.log("counting");
  await setTimeout(10);
}
store.disconnect();
