// package_verdicts.js NODE ID...: sends a transfer with each ID, and prints what became of it.
import * as picket from "@tallow-arcade/picket";
import { Cluster } from "ioredis";

const [node, ...ids] = process.argv.slice(2);

async function verdict(id) {
  // Each has a client of its own, so that a hang-up repeats no other's request.
  const cluster = new Cluster([node]).on("error", () => {});
  try {
    await new picket.Store(cluster, { patienceMs: 100_000 }).transfer("{a}", id, [["GIVE", "{a}", "{b}", 1]]);
    return "done";
  } catch (error) {
    if (error instanceof picket.Refused) return `${error.name} ${error.step ?? "-"}`;
    if ("firstApplied" in error) return `${error.name} ${error.firstApplied === undefined ? "-" : Number(error.firstApplied)}`;
    return error.name;
  }
}

const verdicts = await Promise.all(ids.map(verdict));
process.stdout.write(verdicts.join("\n") + "\n", () => process.exit());
