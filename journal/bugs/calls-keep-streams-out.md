# Other tenants' calls kept every new stream out

- **Found by:** An independent tester, on real processes.
- **How it showed:** A tenant that held nothing had 50 of 50 streams refused.
- **Cause:** All calls' bytes were compared with the streams' own limit, which is the part that goes to whoever asks.
- **Fix:** What streams hold is counted by itself, and a stream must fit both limits.
- **Cost:** None.
- **Test:** `TestOthersCallsKeepNoTenantsStreamOut`.
