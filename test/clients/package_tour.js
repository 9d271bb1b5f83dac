// package_tour.js NODE CA PASSWORD KEYS: tries each call of the package, over TLS.
// KEYS has a call of each of the server's commands, in which the keys are "k".
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import * as picket from "@tallow-arcade/picket";
import { Cluster, Redis } from "ioredis";
import { withPrefix } from "./node_modules/@tallow-arcade/picket/dist/prefix.js";
import { decode } from "./node_modules/@tallow-arcade/picket/dist/words.js";

const [node, ca, password, keys] = process.argv.slice(2);
const connect = (options, redisOptions) =>
  new Cluster([node], { ...options, redisOptions: { tls: { ca: readFileSync(ca) }, password, ...redisOptions } }).on("error", () => {});
const open = (cluster) => new picket.Store(cluster, { patienceMs: 100_000 });
const store = open(connect({ lazyConnect: true }, { stringNumbers: true }));

// A purchase and its repeats.
await store.txn("{ts:1}", "fund", [["SET", "{ts:1}:wallet", 2n ** 60n]]);
const buy = [["SPEND", "{ts:1}:wallet", 1], ["HINCRBY", "{ts:1}:bag", "sword", 1]];
for (const replies of [await store.txn("{ts:1}", "buy", buy), await store.txn("{ts:1}", "buy", buy), await store.outcome("{ts:1}", "buy")]) {
  assert.deepEqual(replies, [2n ** 60n - 1n, 1]);
}
await assert.rejects(store.txn("{ts:1}", "buy", buy.slice(0, 1)), { name: "IDReused", firstApplied: true });
await assert.rejects(store.txn("{ts:1}", "dear", [["INCR", "{ts:1}:n"], ["SPEND", "{ts:1}:wallet", 2n ** 61n]]), { name: "Refused", step: 1 });
await assert.rejects(store.outcome("{ts:1}", "dear"), { name: "Refused", step: 1 });
assert.equal(await store.read("GET", "{ts:1}:n"), null);
assert.deepEqual(await store.read("hgetall", "{ts:1}:bag"), ["sword", "1"]);
await assert.rejects(store.outcome("{ts:1}", "unused"), picket.NotFound);

// Text and bytes stay whole.
const [blob, words] = [Buffer.from(Array.from({ length: 256 }, (_, i) => i)), '\ufeff 007 "é" 🗡\r\n'];
const [, values] = await store.txn("{ts:2}", Uint8Array.of(0, 255), [
  ["MSET", "{ts:2}a", new Uint8Array(blob), "{ts:2}b", words, "{ts:2}c", "007"], ["MGET", "{ts:2}a", "{ts:2}b", "{ts:2}c"],
]);
assert.deepEqual(values, [blob, words, "007"]);

// With stringNumbers, ioredis 6 gives a score as a string too.
assert.deepEqual(decode(["1.5", "inf", "-7"]), ["1.5", "inf", -7]);

// A new ID is a UUIDv7 of now.
const [before, id, after] = [Date.now(), picket.newId(), Date.now()];
assert.match(id, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
const made = parseInt(id.slice(0, 13).replace("-", ""), 16);
assert.ok(before <= made && made <= after);
await assert.rejects(store.txn("{ts:3}", "00000000" + id.slice(8), [["INCR", "{ts:3}"]]), picket.IDExpired);

// The steps name the very keys that ioredis does, wherever it is given the prefix.
for (const [prefix, cluster] of [["a[1]*:", connect({ keyPrefix: "a[1]*:" })], ["é:", connect({}, { keyPrefix: "é:" })]]) {
  const game = open(cluster);
  const plain = async (...call) => {
    for (;;) {
      const reply = await cluster.call(...call).catch((error) => error);
      if (!(reply instanceof Error && reply.message.startsWith("UNAVAILABLE"))) return reply;
    }
  };
  await game.txn("{ts:4}", `${prefix}fund`, [
    ["SET", "{ts:4}:wallet", 100],
    ["require", "EQ", 100, "get", "{ts:4}:wallet"],
    ["EVAL", "redis.call('SET', KEYS[2], ARGV[1]) return redis.call('INCRBY', KEYS[1], 500)", 2, "{ts:4}:wallet", "{ts:4}:note", "{ts:4}:text"],
  ]);
  await game.transfer("{ts:4}", `${prefix}gift`, [["GIVE", "{ts:4}:wallet", "{ts:5}:wallet", 7]]);
  assert.deepEqual(await game.outcome("{ts:4}", `${prefix}gift`), []);
  assert.deepEqual([await plain("mget", "{ts:4}:wallet", "{ts:4}:note"), await plain("get", "{ts:5}:wallet")], [["593", "{ts:4}:text"], "7"]);
  assert.deepEqual([await game.read("GET", "{ts:5}:wallet"), await store.read("GET", `${prefix}{ts:5}:wallet`)], ["7", "7"]);
  assert.deepEqual([await game.txn("untagged", "once", [["INCR", "untagged"]]), await game.outcome("untagged", "once")], [[1], [1]]);
  const found = [];
  for await (const key of game.scan("*:wallet")) found.push(key);
  assert.deepEqual(found.sort(), ["{ts:4}:wallet", "{ts:5}:wallet"]);
}
for (const call of JSON.parse(keys)) {
  const prefixed = withPrefix(Buffer.from("p:"), call.map((word) => Buffer.from(word)));
  assert.deepEqual(prefixed.map(String), call.map((word) => (word === "k" ? "p:k" : word)));
}

// An error names its cause.
const step = ["INCR", "{ts:6}"];
for (const [message, call] of [
  [/steps\[0\]\[2\] must be text, bytes or a number, not undefined/, () => store.txn("{ts:6}", "a", [["SET", "{ts:6}", undefined]])],
  [/steps\[1\]\[2\] .* not NaN/, () => store.txn("{ts:6}", "a", [step, ["SET", "{ts:6}", NaN]])],
  [/steps\[0\]\[2\] is beyond 2\^53/, () => store.txn("{ts:6}", "a", [["INCRBY", "{ts:6}", 2 ** 53]])],
  [/steps\[0\] must be a list of words/, () => store.txn("{ts:6}", "a", step)],
  [/steps must be a list/, () => store.txn("{ts:6}", "a")],
  [/at least one step/, () => store.transfer("{ts:6}", "a", [])],
  [/request ID must be/, () => store.txn("{ts:6}", undefined, [step])],
  [/1 to 128 bytes, not 130/, () => store.txn("{ts:6}", "é".repeat(65), [step])],
  [/lone surrogate/, () => store.txn("{ts:6}", "\ud800", [step])],
  [/CROSSSLOT/, () => store.txn("{ts:7}", "a", [step])],
  [/LPUSH/, () => store.txn("{ts:6}", "a", [["LPUSH", "{ts:6}", 1]])],
  [/INCR is not known to be safe to repeat/, () => store.read(...step)],
  [/needs an ioredis Cluster/, async () => new picket.Store(new Redis(node, { lazyConnect: true }))],
  [/patienceMs/, async () => new picket.Store(connect({ lazyConnect: true }), { patienceMs: NaN })],
]) {
  await assert.rejects(call, { name: "Invalid", message });
}
await assert.rejects(store.outcome("{ts:6}", "a"), picket.NotFound);
for (const wrong of ["wrong", undefined]) {
  await assert.rejects(open(connect({}, { password: wrong })).txn("{ts:6}", "a", [step]), picket.Denied);
}
process.exit();
