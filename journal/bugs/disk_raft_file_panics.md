# A bad page of raft.db made a manager panic, or hang

Script: `disk_raft_file_panics`. **Fixed.**

- **Found by** reading the code, and then shown on real processes.
- **How it showed.** Of 119 ways to cut or spoil the file, 21 ended in a stack trace, and three in a start that said nothing. None said what to do.
- **Cause.** Bolt maps the file into memory, and trusts its pages.
- **Fix.** A start turns a panic or a fault in reading the file into the error for a damaged folder, and then has Bolt check its pages. Bolt is now at 1.3.11, which checks each page's header.
  A page that goes bad under a running manager makes it log the same error and exit with 1. It does not shut down in order, since Bolt may still hold its locks.
  While that was a panic, with the leader's file cut, zeroed or garbled in four ways and a head killed at once, the chains answered within 2 s.
- **Test.** `TestABadPageOfTheLogIsAnErrorAndNoPanic` and `TestAPageThatGoesBadInAnOpenLogIsReported` in `internal/manager`.
- **Cost.** A start opens the file four times. Its format is the same.
