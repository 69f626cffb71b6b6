# An old leader could save part of a change

- **Found by:** a reading of the code.
- **How it showed:** Not seen in a run. It needs a leader of `ae0c69b` in a cluster where `c2b517d` has saved a field, or a change of leader in one turn of the loop.
- **Cause:** A saved field was taken to prove the leader's release, and the request went to whoever led a moment after the check.
- **Fix:** A change that mixes old and new fields goes to a leader of unknown release only if models are listed, which `ae0c69b` can't run with. A request goes only to the leader that was checked.
- **Tests:** `TestOnlyAChangeThatCannotBeSavedInPartGoesToALeaderOfUnknownRelease`.
