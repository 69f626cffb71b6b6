# A proxy whose own token is refused failed its first good caller

- **Found by:** An independent tester.
- **How it showed:** That query got `unavailable`.
- **Cause:** It was judged before its token had brought the proxy a configuration.
- **Fix:** Such a query waits until its token's session has opened or failed. A request for metadata still doesn't.
- **Cost:** A wrong token's query waits for a dispatcher's refusal, or for a second.
- **Test:** `TestAProxyWhoseOwnTokenIsRefusedServesTheFirstCallerWithAGoodOne`.
