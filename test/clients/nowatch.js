// Tries to spend 100 coins under a WATCH through valkey-glide, and pays no heed to the WATCH's error. It prints both errors.
import { Batch, ClusterBatch, GlideClient, GlideClusterClient, Logger } from "@valkey/valkey-glide";

Logger.init("off");
const [mode, host, port, wallet] = process.argv.slice(2);
const [Client, Transaction] = mode === "cluster" ? [GlideClusterClient, ClusterBatch] : [GlideClient, Batch];
const store = await Client.createClient({
  addresses: [{ host, port: Number(port) }],
  requestTimeout: 30000,
  advancedConfiguration: { connectionTimeout: 30000 },
});
console.log(await store.watch([wallet]).catch((error) => error.message));
console.log(await store.exec(new Transaction(true).decrBy(wallet, 100), true).catch((error) => error.message));
store.close();
