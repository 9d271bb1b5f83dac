# Transfers with a limit at home slowed their chain while another was down

Scripts: `limit_reads_long_outbox`. **Open.** It came with [the fix of those limits](../limits-at-home.md).

- **How it showed.** One chain was down, and transfers to it piled up. Sixteen connections then claimed from a healthy drop. Nothing was lost, and no limit was passed.

  | Pending in the home chain | One claim with no limit | One with a limit | A plain write beside the sixteen with a limit |
  |--:|--:|--:|--:|
  | 0 | 2.1 ms | 1.9 ms | 1.5 ms |
  | 1,000 | 2.2 ms | 2.6 ms | 3.8 ms |
  | 10,000 | 3.9 ms | 3.9 ms | 11 ms |
  | 100,000 | 3.6 ms | 32 ms | 188 ms |
  | 300,000 | 4.1 ms | 88 ms | 1.8 s, and the claims got `INDOUBT` |

  Beside claims with no limit, the write took under 2 ms throughout. These are single runs, on three cores with one replica and the data in memory.
- **Cause.** Each such take reads the whole outbox, at 0.3 µs a transfer, while it holds the head. A drop whose own chain is down is the worst case, since its claims lengthen what they read.
- **Narrowed.** A lower bound, or a check that something exists, no longer reads it: `TestOnlyALimitReadsTheOutbox`.
- **Not taken.** Refusing limits beyond some length of the outbox would let one chain's outage fail such claims on every drop.
- **The fix, reasoned.** The escrow has rows for what has left a key. Give it one for each pending transfer that may add to a key, and read the outbox only if there is one.
  That needs a format, and a rule for the transfers that were taken before it.
