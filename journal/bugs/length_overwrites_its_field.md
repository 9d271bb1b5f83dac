# HSTRLEN of a large value could give the length of another field

**Fixed.** No release had it: 3977b4ff caused it.

- **Found by** reading that commit again.
- **Cause.** The batch read the value into the buffer that held the field's name. If an earlier read of the batch then failed its lease's check, this one was answered again with no new parse, and so looked up the value's first bytes as a name.
- **Test.** `TestALookupAnswersAsARequestDoesOrDeclines` now answers each row twice.
