// What became of a call. After any error but InDoubt, that call has applied nothing.

/** The base of all errors here. */
export class PicketError extends Error {
  override name = this.constructor.name;
}

const lastStep = /\(TXN step (\d+)\)$/;

/** A condition did not hold, so nothing was applied. That is final: the same ID gets the same answer. */
export class Refused extends PicketError {
  /** The index of the step, counting from 0 like the replies. It is undefined if a restore has lost it. */
  get step(): number | undefined {
    const found = lastStep.exec(this.message) ?? /^\w+ step (\d+)/.exec(this.message);
    return found ? Number(found[1]) - 1 : undefined;
  }
}

/** A transfer lacked only goods that other transfers hold, and may yet give back. One with a new ID may get them. */
export class Held extends Refused {}

/** The request may or may not have been applied. Send it again, with the same ID, to find out. */
export class InDoubt extends PicketError {}

/** This call certainly applied nothing. That says nothing of an earlier call with the same ID. */
export class Unavailable extends PicketError {}

class UsedID extends PicketError {
  /** Whether the ID's first use was applied, so that a new ID would charge again. Undefined if it may be another tag's. */
  get firstApplied(): boolean | undefined {
    const found = /^\w+ (applied|refused)/.exec(this.message);
    return found && !this.message.includes("another hash tag") ? found[1] === "applied" : undefined;
  }
}

/** The hash tag has used the ID before, with other steps. Store.outcome gives the replies of that use. */
export class IDReused extends UsedID {}

/** The ID was used before, and its reply has been erased with its keys. */
export class IDErased extends UsedID {}

/** The ID is too old for the cluster to tell whether an earlier call applied it. */
export class IDExpired extends PicketError {}

/** A disk is nearly full. Send the same ID again once there is room. */
export class NoSpace extends PicketError {}

/** The password is wrong, or the user may not do this. */
export class Denied extends PicketError {}

/** The request cannot run as it is: it is malformed or too large, a key has another type, or a number overflows. */
export class Invalid extends PicketError {}

/** From Store.outcome: the transfer is under way, and Picket will finish it. */
export class Pending extends PicketError {}

/** From Store.outcome: the ID is unused so far. An attempt may still be on its way, so keep the ID. */
export class NotFound extends PicketError {}

/** What one failed attempt means. InDoubt and Unavailable are worth another. */
export interface Failure {
  error: PicketError;
  /** It is the request's own outcome, which ends the doubt of earlier attempts. */
  settles?: boolean;
}

const ofOneAttempt = new Map<string, typeof PicketError>([
  ["UNAVAILABLE", Unavailable], ["CLUSTERDOWN", Unavailable], ["CLUSTERDOWN:", Unavailable], ["MOVED", Unavailable],
  ["INDOUBT", InDoubt], ["NOSPACE", NoSpace], ["IDEXPIRED", IDExpired], ["NOAUTH", Denied], ["NOPERM", Denied], ["WRONGPASS", Denied],
]);

/** Explains an error reply. */
export function judge(text: string): Failure {
  const [prefix] = text.split(" ", 1);
  const stored = !text.endsWith("(this attempt only)");
  const kind = text === "ERR max number of clients reached" ? Unavailable : ofOneAttempt.get(prefix);
  if (kind) return { error: new kind(text) };
  if (prefix === "REFUSED" || prefix === "HELD") {
    // Format 8 stored HELD as REFUSED. A script's words prove nothing, nor do the key and value after ": key ".
    const held = prefix === "HELD" || (!lastStep.test(text) && text.split(": key ", 1)[0].includes("may yet be refunded"));
    return { error: held ? new Held(text) : new Refused(text), settles: stored };
  }
  if (prefix === "IDREUSED") return { error: new IDReused(text), settles: stored };
  // If it was applied, then perhaps by this very call.
  if (prefix === "IDERASED") return { error: new IDErased(text), settles: stored && text.startsWith("IDERASED refused") };
  return { error: new Invalid(text), settles: stored && (prefix === "WRONGTYPE" || prefix === "CROSSSLOT" || text.includes("(TXN step ")) };
}
