// Closes the shop's books from an archive, with no cluster. The period must start before the shop's first sale.
//
//     picket feed ARCHIVE --since TIME --until TIME | node books.js
import { createInterface } from "node:readline";

const wallets = new Map<string, bigint>();
const ledgers = new Map<string, bigint>();
const totals = new Map<string, bigint>();
const add = (sums: Map<string, bigint>, name: string, coins: bigint) => sums.set(name, (sums.get(name) ?? 0n) + coins);

for await (const entry of createInterface({ input: process.stdin })) {
  for (const [command, key, ...args] of (JSON.parse(entry) as { changes?: string[][] }).changes ?? []) {
    const [, tag, name] = /^(.*):(wallet|ledger)$/s.exec(key) ?? [];
    if (command === "SET" && name === "wallet") wallets.set(tag, BigInt(args[0]));
    if (command === "XADD" && name === "ledger") {
      const field = (wanted: string) => args[args.findIndex((word, i) => i % 2 === 1 && word === wanted) + 1];
      add(ledgers, tag, BigInt(field("coins")));
      add(totals, field("for"), BigInt(field("coins")));
    }
  }
}

for (const what of [...totals.keys()].sort()) console.log(`${what}: ${totals.get(what)}`);
console.log(`in ${wallets.size} wallets: ${[...wallets.values()].reduce((sum, coins) => sum + coins, 0n)}`);
// A transfer that is pending at the period's end has taken coins, and has yet to write its line.
const wrong = [...new Set([...wallets.keys(), ...ledgers.keys()])].filter((tag) => (wallets.get(tag) ?? 0n) !== (ledgers.get(tag) ?? 0n)).sort();
for (const tag of wrong) console.log(`${tag} has ${wallets.get(tag) ?? 0}, but its ledger says ${ledgers.get(tag) ?? 0}`);
if (wrong.length > 0 || totals.get("move")) {
  console.error("the books do not add up");
  process.exitCode = 1;
} else {
  console.log("the books add up");
}
