// ioredis puts its keyPrefix only before the keys of commands that it knows, and cannot see into a request's steps.

type IsKey = (at: number, words: Buffer[]) => boolean;

const named = (word?: Buffer) => String(word).toUpperCase();
const countedAt = (count: number): IsKey => (at, words) => at > count && at <= count + Number(String(words[count]));

function afterStreams(at: number, words: Buffer[]): boolean {
  const streams = words.findIndex((word) => named(word) === "STREAMS");
  return at > streams && at <= streams + (words.length - streams - 1) / 2;
}

/** Any other command has one key, after its name. */
const shapes: [string, IsKey][] = [
  ["MGET DEL UNLINK EXISTS TOUCH SUNION SINTER SDIFF SUNIONSTORE SINTERSTORE SDIFFSTORE", (at) => at > 0],
  ["MSET MSETNX", (at) => at % 2 === 1],
  ["GIVE HGIVE SGIVE HMOVE RENAME RENAMENX COPY SMOVE LCS ZRANGESTORE", (at) => at === 1 || at === 2],
  ["OBJECT MEMORY", (at) => at === 2],
  ["SINTERCARD ZUNION ZINTER ZDIFF ZINTERCARD ZMPOP", countedAt(1)],
  ["EVAL EVAL_RO EVALSHA EVALSHA_RO FCALL FCALL_RO", countedAt(2)],
  ["ZUNIONSTORE ZINTERSTORE ZDIFFSTORE", (at, words) => at === 1 || countedAt(2)(at, words)],
  ["XREAD", afterStreams],
];
const keysOf = new Map(shapes.flatMap(([names, isKey]) => names.split(" ").map((name) => [name, isKey] as const)));

/** Returns a command with the prefix before each of its keys. */
export function withPrefix(prefix: Buffer, words: Buffer[]): Buffer[] {
  if (prefix.length === 0) return words;
  const name = named(words[0]);
  if (name === "REQUIRE") return [...words.slice(0, 3), ...withPrefix(prefix, words.slice(3))];
  const isKey = keysOf.get(name) ?? ((at: number) => at === 1);
  return words.map((word, at) => (isKey(at, words) ? Buffer.concat([prefix, word]) : word));
}

/** Returns a pattern that matches only keys with the prefix. */
export function patternWithPrefix(prefix: Buffer, pattern: Buffer): Buffer {
  return Buffer.concat([Buffer.from(prefix.toString("latin1").replace(/[\\*?[\]]/g, "\\$&"), "latin1"), pattern]);
}
