# A model that declares no inputs got the wrong ones

- **Found by:** an independent tester of [the fix for own requests](own-requests-read-as-ranking-queries.md).
- **How it showed:** The Go client's queries still lacked the IDs, and so had other scores than by REST. With `--features-input x`, every stock query was `invalid`.
- **Cause:** A request that could go as sent was taken to need nothing else, but the Go client's never does. And a request went as sent though the operator had named the input.
- **Fix:** The worker's own form has the IDs too, and a named input ends the guessing.
- **Test:** `TestWhatARankingQueryGivesAModelThatDeclaresNoInputs`.
