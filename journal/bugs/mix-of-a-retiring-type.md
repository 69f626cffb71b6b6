# A declared mix that only a retiring type served made every later change invalid

- **Found by:** an independent reading of the code. It wasn't run on real processes.
- **How it would show:** `--accept-mix` during a swap of types declares a deadline that only the old type meets. Once that has gone, each change fails the check of the deadlines, a cut too.
- **Cause:** The declaration was checked against the retiring types too.
- **Fix:** It is checked against those that stay.
- **Test:** `TestNoMixIsDeclaredThatOnlyARetiringTypeServes`.
