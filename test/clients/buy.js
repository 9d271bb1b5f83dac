// Buys a sword with ioredis, repeats the request, and reads from a replica.
import { Cluster } from "ioredis";

const [host, port, player] = process.argv.slice(2);
const wallet = `${player}:wallet`;
const inventory = `${player}:inventory`;
const store = new Cluster([{ host, port: Number(port) }], { scaleReads: "slave" });

const buy = () =>
  store.call(
    "TXN", player, "order-1",
    5, "REQUIRE", "GE", 300, "GET", wallet,
    3, "DECRBY", wallet, 300,
    4, "HINCRBY", inventory, "sword", 1,
  );

await store.set(wallet, 1000);
const first = await buy();
const again = await buy();
console.log([...first, ...again, await store.get(wallet), await store.hget(inventory, "sword")].join(" "));
store.disconnect();
