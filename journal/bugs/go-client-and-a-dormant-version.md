# The Go client got `overloaded` for a version that was out of use

- **Found by:** an independent reader of the manual (C15 in [the contradictions](../contradictions.md)).
- **How it showed:** After a rollout, a query that named the old version got `not found` by REST or gRPC. In Go it was refused, which spent its ID and invited a retry.
- **Cause:** The version stays listed for a rollback, and a dispatcher called only unlisted ones invalid.
- **Fix:** It is invalid too if the saved configuration has it dormant, and no machine in reach runs it.
- **Left:** Before a model's first rollout only its machines know its versions. One dispatcher can't tell a version that nobody runs from one in a cell that is out of reach, and a fault must make no query invalid. So that is still a refusal.
- **Test:** `TestAQueryThatNamesADormantVersionIsInvalidUnlessAMachineRunsIt`.
