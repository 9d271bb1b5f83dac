# The look for a blind spot stops a node whose chain is damaged

**Mended, and never released.** Once a second a head looks for blind spots, for `picket status`. That look closed its reading without asking for its error, which the store treats as a bug: it stops the node.
So a chain whose own keys were damaged stopped its head, and then each new head. `TestALostCountOfKeysStopsNoWrite` caught it in a whole run of CI. Neither the author nor the tester had damaged a disk.

The look now asks. The test also waits for one such look while the damage lasts, so that it does not depend on meeting one.

**A second reader** found it sound, by reading only: the error is asked for on every path, and the node's other readings ask too. While damage hides the row, `PicketBlindSpot` falls silent, though the blind spot stays.
