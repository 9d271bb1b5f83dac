# One MULTI could hold up its chain's writes for a long time

No script. **Fixed.**

- **Found by** reading the code.
- **How it showed.** A MULTI of 500 TXNs, each of which trimmed 100,000 entries of a stream and was then refused, took 33 s. The head runs no other write meanwhile. Looking up one large receipt again and again does the same.
- **Cause.** A long write has no budget. The limits on a request count what it keeps, and not what it undoes, or the receipts that it reads.
- **Fix.** All the work that a budget counts also counts toward one limit, of two or three seconds. It is renewed for each leg of a settlement, which must not fail.
- **Test.** `TestAWritesWorkIsBounded` in `internal/command`. `FuzzRequests` beside it runs every command over damaged state and at each limit. It found nothing more in some minutes, and finds the old panic of TAGERASE at once if that is put back.
- **Cost.** Such a request gets an error, and changes nothing.
