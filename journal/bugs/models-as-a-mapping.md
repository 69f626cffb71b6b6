# A controller ignored `models` that were a mapping

- **Found by:** an independent tester, on real processes.
- **How it showed:** It founded a cluster without them.
- **Cause:** Any mapping passed for a scenario's.
- **Fix:** Only a file with `load` may have one.
- **Test:** `TestModelsMustBeAListOutsideAScenario`.
