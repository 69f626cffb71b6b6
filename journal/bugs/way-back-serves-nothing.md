# The way back to `ea6c255` ended with nothing served

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** With `larkspur cloud`, the changelog's steps left a rating of 0 for over a minute, with machines that boot in 1 s.
- **Cause:** They put back the ledger from before the upgrade. Its machines had ended, and that release went on counting them as rented.
- **Fix:** The steps move the ledger away, so the old cloud starts with no machines. The pool served again after 7 s.
- **Test:** It needs the old binary, so there is none in Go. The independent test's script passed with that step.
- **What failed, or was guessed wrong:** A last step of `larkspur budget`, at once or after 15 s, replaced nothing.
