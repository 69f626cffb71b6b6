# xDS gave callers 127.0.1.1

- **Found by:** An independent tester, on real processes.
- **How it showed:** With one gateway left, 0 of 1,000 calls were answered.
- **Cause:** The server looked its own name up in its hosts file.
- **Fix:** A gateway on the server's own host is given the address by which the caller has reached that host.
- **Cost:** None.
- **Test:** `TestACallerOnAnotherHostIsGivenNoLoopbackAddress`.
