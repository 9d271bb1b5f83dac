# A script could read and write a key that no other command sees

**Mended** before any release had it. It lost writes, and gave wrong answers.

- **How it showed.** `DECR` of `{p1}wallet` in a script, just after the same script had run for `{p0}wallet`, gave -1 for a wallet of 100, and left the wallet alone.
  A read-only script was told that its own key is not in `KEYS`. It was found by reading, with the question of what each kept slice points into.
- **Cause.** Since 519a8854 a request remembers its last hash tag, as a slice of the key, with that tag's slot and hash. A script's commands are parsed from one buffer, which the next command writes over.
  Another tag of the same length, at the same place, then compared equal to itself, and got the old slot and hash.
- **Why the quick tests missed it.** Those of `command` use one tag throughout. `bench/writes` has many, but its script's two commands differ in length, so their keys never lie at one place.
- **Mend.** Whatever empties a request's keys forgets the tag too. `TestAScriptsCommandsReachTheirOwnKeysWhateverRanBefore` fails without that.
