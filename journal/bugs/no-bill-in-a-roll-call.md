# `status` gave a bill of $0 during a roll call

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** For up to 4 s after a majority had restarted.
- **Cause:** Only a leader worked it out.
- **Fix:** Any controller gives what its saved version says.
- **Tests:** `TestTheBillIsKnownDuringARollCall`.
