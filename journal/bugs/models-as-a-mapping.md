# A controller ignored `models` that were a mapping

- **Found by:** an independent tester, on real processes.
- **How it showed:** It founded a cluster without them.
- **Cause:** Any mapping passed for a scenario's.
- **Fix:** Only one with a `count` does. Asking for `load` instead broke a tester's file for the simulated cloud.
- **Test:** `TestModelsMustBeAListOutsideAScenario`.
