# A tag that was not UTF-8 named another player

Scripts: `recover_binary_tag_not_erased`. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on backups and restores.
- **How it showed.** `tag erase` and `restore --tag` acted on the tag with U+FFFD for each such byte, and exited with 0. `export --match` found nothing.
- **Cause.** The parser of the command line passes every string through JSON.
- **Fix.** Text is read byte for byte. Tags, patterns and passwords may hold any bytes. A name, folder or URL that is not UTF-8 is refused: taking it as it is would start an upgraded node on another, empty folder.
- **Test.** `TestNamesAndPasswordsArriveByteForByte` in `cmd/picket`, and `TestTagCommandsTakeAndShowAnyBytes` in `test`.
- **Cost.** A process with such a name or folder must be given the one that it really had, with U+FFFD.
