# A SCAN tour of the masters misses keys if a head moves

Script: `known_scan_tour_misses`. **Open.**

- **Found by** the project's own documents, and then shown by independent testing of `283f004`.
- **How it showed.** One planned restart, and a tour lacked 7 keys of 40, with no error.
- **Cause.** Each master scans the chains that it heads just then, and a chain moved from one that was still to be visited to one that was done.
- **Fix.** None is possible in the server, short of every master returning every key. Say that a chain moves from B to A, and B is then sent `SCAN 0` on a new connection.
  In one history the client visited A before the move, so B must return that chain or fail. In the other the tour began after the move, and B must answer as usual.
  B is sent the same bytes in both, after a pause of any length. And if B heads nothing any more, or is dead, a client that has read the new map sends it nothing, so no node could even fail.
  Only the client knows when its tour began. `PICKET SCAN` keeps that in its cursor and misses nothing, and a tour with `SCAN` can compare `cluster_current_epoch` before and after.
- **Test.** The script, in `test/known`, which is expected to fail.
- **Cost.** None.
