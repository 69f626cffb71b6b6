# The operator's token got predictions in nobody's name

- **Found by:** An independent tester, on real processes.
- **How it showed:** After `tenant revoke default`, 300 of 300 were answered, and no tenant's usage had them.
- **Cause:** It was let in to ask about queries, in the belief that the cells would refuse its own.
- **Fix:** Its identity says that it only asks, and the gateway refuses its queries, on open streams too.
- **Cost:** None.
- **Test:** `TestOnceDefaultIsRevokedTheOperatorsTokenAsksAboutQueriesAndSendsNone`.
