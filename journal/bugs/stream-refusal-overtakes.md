# A refusal overtook earlier answers on a stream without IDs

- **Found by:** An independent tester, on real processes.
- **How it showed:** A caller that matched answers by their order took one query's scores for another's, in 14 of 232 predictions.
- **Cause:** Of the gateway's own failures, only an invalid query kept its place.
- **Fix:** Every answer without an ID keeps its place. A refusal that waits counts towards the calls' memory.
- **Cost:** Such a refusal waits for the queries before it.
- **Test:** `TestAQueryWithoutAnIDThatIsRefusedKeepsItsPlaceOnItsStream`.
