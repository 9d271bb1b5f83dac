# `picket manager replace` says "has caught up", with exit 0, of a manager that was never started

Scripts: `tools_replace_believes_any_manager`. **Open.**

- **Found by** a new tester of `07516e4a`, in the part on the operator's tools.
- **How it showed.** `replace m2 localhost:PORT-OF-m1` returns at once. Status also called every chain unheard for about a second;
  writes went on.
- **Cause.** By reading: the wait in cmd/picket/manager_admin.go takes any status that has a leader, and does not compare
  `Status.From` with the name. `replace` (manager/admin.go) compares addresses as text.
- **Fix.** None has been tried yet.
- **Test.** `test/known/tools_replace_believes_any_manager.py`, which is expected to fail.
