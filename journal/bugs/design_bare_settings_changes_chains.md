# A bare `picket settings` changed the cluster

It had no script. **Fixed.**

- **Found by** independent testing of `07516e4a`, in its part on the design.
- **How it showed.** With `PICKET_CHAINS` left over from `init`, it changed the number of chains.
- **Cause.** Every flag had a variable, and the two commands' flags have the same names.
- **Fix.** `picket settings` takes settings only from its command line.
- **Test.** `TestInitsVariablesChangeNoSetting` in `cmd/picket`.
- **Cost.** A script that changed a setting by a variable must give the flag.
