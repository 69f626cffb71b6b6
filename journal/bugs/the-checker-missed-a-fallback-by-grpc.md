# The checker called a fallback's answers wrong, by gRPC

- **Found by:** `bench` of a pipeline by gRPC, in which the heavy model's machines were reclaimed.
- **How it showed:** 75 answers broke `1.right-scores`. By REST and the Go client none did.
- **Cause:** The load generator read no boolean response parameter from gRPC, so it never saw `fallback`. The cluster's answers were right.
- **Fix:** It reads them.
- **Test:** `TestAFallbacksAnswersAreCheckedByEveryProtocol`.
