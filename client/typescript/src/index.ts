// Picket's transactions and transfers, applied at most once through any failover.
export {
  Denied, Held, IDErased, IDExpired, IDReused, InDoubt, Invalid, NoSpace, NotFound, Pending, PicketError, Refused, Unavailable,
} from "./errors.js";
export { Store } from "./store.js";
export { newId, type Name, type Reply, type Step, type Word } from "./words.js";
