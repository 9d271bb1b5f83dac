# Two limits of a script did not abort its EXEC

**Fixed.** There is no script.

- **Found by** a tester of the fixes to scripts.
- **How it showed.** `redis.acl_check_cmd` with a key of 2,000 bytes, or `struct.pack('i33', 1)`, failed its script, and the EXEC's other
  commands applied. docs/use/scripts.md says that an EXEC writes nothing if a script that fails had met any limit.
- **Cause.** Both raised plain errors, so nothing recorded that they were limits.
- **Fix.** A request's limit ends the script in `acl_check_cmd` as it does in `redis.call`. The two limits on sizes in a format of
  `struct` are overflows, like the other libraries' limits of count.
- **Cost.** No `pcall` catches that error of `acl_check_cmd` any more.
- **Test.** Three more cases in `TestAnExecOverALimitOfSizeOrDepthAppliesNothing`, in `internal/command`.
