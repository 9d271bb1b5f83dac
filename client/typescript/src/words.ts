// Turns a caller's values into the words of a request, or says why it cannot, and replies into values.
import { isUtf8 } from "node:buffer";
import { randomUUID } from "node:crypto";
import { inspect } from "node:util";
import { Invalid } from "./errors.js";

/** A key, a tag or a request ID. */
export type Name = string | Uint8Array;
export type Word = Name | number | bigint;
export type Step = readonly Word[];
/** A value is a string if it is UTF-8, and otherwise a Buffer. With stringNumbers, an integer beyond 2^53 is a bigint. */
export type Reply = string | Buffer | number | bigint | null | Reply[];

/** Returns a fresh UUIDv7, which the cluster remembers for its request-retention. It keeps any other ID for good. */
export function newId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

const shown = (value: unknown) => inspect(value).slice(0, 60);

export function encode(word: Word, what: string): Buffer {
  if (word instanceof Uint8Array) return Buffer.from(word); // A copy, so that every attempt has the same bytes.
  // Each lone surrogate would be sent as U+FFFD, so that two names could become one.
  if (typeof word === "string" && /\p{Surrogate}/u.test(word)) throw new Invalid(`${what} is not valid text: it has a lone surrogate`);
  if (Number.isInteger(word) && !Number.isSafeInteger(word)) throw new Invalid(`${what} is beyond 2^53, so give it as a bigint or as text`);
  if (!["string", "number", "bigint"].includes(typeof word) || Number.isNaN(word)) {
    throw new Invalid(`${what} must be text, bytes or a number, not ${shown(word)}`);
  }
  return Buffer.from(String(word));
}

export function encodeId(id: Name): Buffer {
  const word = encode(id, "the request ID");
  if (word.length < 1 || word.length > 128) throw new Invalid(`the request ID must have 1 to 128 bytes, not ${word.length}`);
  return word;
}

export function encodeSteps(steps: readonly Step[]): Buffer[][] {
  if (!Array.isArray(steps)) throw new Invalid(`the steps must be a list, not ${shown(steps)}`);
  if (steps.length === 0) throw new Invalid("a request needs at least one step");
  return Array.from(steps, (step, i) => {
    if (!Array.isArray(step) || step.length === 0) {
      throw new Invalid(`steps[${i}] must be a list of words, such as ["SPEND", key, 300], not ${shown(step)}`);
    }
    return Array.from(step, (word: Word, j) => encode(word, `steps[${i}][${j}]`));
  });
}

/** Takes a reply that ioredis has not decoded, in which only a number can be a string: an integer, or in RESP3 a score. */
export function decode(raw: unknown): Reply {
  if (Array.isArray(raw)) return raw.map(decode);
  if (Buffer.isBuffer(raw)) return isUtf8(raw) ? raw.toString() : raw;
  if (typeof raw === "string" && /^-?\d+$/.test(raw)) return Number.isSafeInteger(Number(raw)) ? Number(raw) : BigInt(raw);
  return raw as string | number | null;
}
