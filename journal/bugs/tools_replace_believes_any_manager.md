# `picket manager replace` says "has caught up", with exit 0, of a manager that was never started

Scripts: `tools_replace_believes_any_manager`. **Fixed.**

- **Found by** a new tester of `07516e4a`, in the part on the operator's tools.
- **How it showed.** `replace m2 localhost:PORT-OF-m1` returns at once. Status also called every chain unheard for about a second;
  writes went on.
- **Cause.** The wait took any status that named a leader, whoever gave it. The managers compare addresses as text.
- **Fix.** The command first asks the new address, and changes nothing if another manager answers there. Its wait then takes only the named manager of this cluster, and fails if another answers.
- **Test.** `TestReplaceTakesNoOtherManagerForTheNewOne` in `cmd/picket`.
- **Cost.** An address that drops packets delays the command by about 3 s.
