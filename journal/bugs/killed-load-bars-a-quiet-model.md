# A server that was killed in a load stopped a quiet model everywhere

- **Found by:** an independent tester, on real processes.
- **How it showed:** A model with under 10 queries was held on two machines. One server was killed while it loaded the model again. The model was refused for 60 s, and its finished rollout was undone.
- **Cause:** Any crash under an unproven version barred its queries. That guards against a version whose queries crash servers, of which a crash in a load says nothing.
- **Fix:** The worker reports whether the version was still loading. Such a crash holds back further copies, and those that have loaded serve on.
- **Test:** `TestAVersionHasItsDebutInOneCell`.
