# One tenant's decoding made another's queries late

- **Found by:** An independent tester, on real processes.
- **How it showed:** Beside bulk JSON, a tenant had 0 of 520 in time. Beside queries with a typo it had 6 to 8%, and beside padded gzip 4 to 50%.
- **Cause:** The decoders were one queue in order of arrival. A query that failed added to no debt. A front bounded only what inflating gave, and not what it read. By reading, a long deadline also excused nearly all of a query's decoding.
- **Fix:** See [What a peer can make a gateway spend](../spending.md).
- **Cost:** A compressed body of over 16 KiB takes a trip to a decoder.
- **Test:** `TestABodyIsDecodedWithoutWaitingForAnotherTenantsQueueOrForAFarLargerBody`, `TestDecodingAQueryThatFailsCountsForItsTenantAlone`, `TestAFrontInflatesNoBodyThatMayTakeLong`, `TestPatientQueriesTakeOnlyATurnsWorkOfAFrontInATurn`.
