# An xDS server that was cut off sent all its callers to itself

- **Found by:** An independent tester, on real processes.
- **How it showed:** Every call failed for 3.7 s.
- **Cause:** It heard no other dispatcher, and so was the only ready gateway in its view.
- **Fix:** A server that hears neither another dispatcher nor the registrars counts itself last.
- **Cost:** None.
- **Test:** `TestAServerThatHearsNobodySendsItsCallersToTheOthers`.
