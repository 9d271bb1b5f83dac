// Uses MULTI, WATCH and a stream through ioredis or node-redis, with or without its cluster mode.
import assert from "node:assert";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster, WatchError } from "redis";

const [library, mode, host, port, player] = process.argv.slice(2);
const wallet = `${player}:wallet`;
const ledger = `${player}:ledger`;

// A WATCH belongs to a connection, so the meddler has a client of its own.
const meddler = new Redis(Number(port), host);
let tries = 0;
async function meddleOnce() {
  if (++tries === 1) {
    await meddler.incr(wallet);
    await meddler.decr(wallet);
  }
}

async function withIoredis() {
  const store = mode === "cluster" ? new Cluster([{ host, port: Number(port) }]) : new Redis(Number(port), host);
  assert.deepEqual(await store.multi().set(wallet, 1000).incrby(wallet, 0).exec(), [[null, "OK"], [null, 1000]]);
  await assert.rejects(store.watch(wallet), /use a TXN/); // It would lose a WATCH at a reconnect.
  await assert.rejects(store.multi().set(wallet, 0).exec(), /a WATCH on this connection has failed/);
  await store.multi().set(wallet, 700).xadd(ledger, "*", "coins", -300).exec();
  const [[, [, coins]]] = await store.xrevrange(ledger, "+", "-", "COUNT", 5);
  console.log(tries, await store.get(wallet), await store.xlen(ledger), coins);
  store.disconnect();
}

async function withNodeRedis() {
  const url = `redis://${host}:${port}`;
  const store = mode === "cluster" ? createCluster({ rootNodes: [{ url }] }) : createClient({ url });
  await store.connect();
  assert.deepEqual(await store.multi().set(wallet, "1000").incrBy(wallet, 0).exec(), ["OK", 1000]);
  const node = mode === "cluster" ? await store.getNodeClientForKey(wallet) : store;
  for (;;) {
    await node.watch(wallet);
    const coins = await node.get(wallet);
    await meddleOnce();
    try {
      await node.multi().set(wallet, `${coins - 300}`).xAdd(ledger, "*", { coins: "-300" }).exec();
      break;
    } catch (error) {
      if (!(error instanceof WatchError)) throw error;
    }
  }
  const [{ message }] = await store.xRevRange(ledger, "+", "-", { COUNT: 5 });
  console.log(tries, await store.get(wallet), await store.xLen(ledger), message.coins);
  await store.close();
}

await (library === "ioredis" ? withIoredis() : withNodeRedis());
meddler.disconnect();
