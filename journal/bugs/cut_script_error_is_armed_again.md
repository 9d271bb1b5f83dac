# A transfer's script can answer `MOVED` or `UNAVAILABLE`

**Mended before release.** A script's error may not start with a word that clients act on, so such a one gets `ERR script:` in front.
An away half then cut a long error to 512 bytes, and dropped every byte that was not UTF-8, wherever it stood. So `\xffMOVED 1 ...` passed the check, and was stored as `MOVED 1 ...`.
A client would follow that, or send a refused transfer again for ever. It took an error of over 512 bytes that starts with a caller's bytes.

**The mend** only cuts, at the start of a character. `TestCuttingAScriptsErrorDoesNotArmIt` fails without it.
