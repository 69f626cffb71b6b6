# A bootstrap file with several addresses never moved on from the first

- **Found by:** An independent tester, on real processes.
- **How it showed:** About 1,100 of 1,200 calls failed once both listed dispatchers had stopped, though a third was ready.
- **Cause:** By gRFC A71 a library tries the next server only while it lacks some resource.
- **Fix:** For graceful stops only. The file says that it has a list, and such a caller gets a third cluster that it doesn't need. A stopping server's last update gives that cluster endpoints which never come. On real processes, grpc-go 1.72 and 1.86 and grpcio 1.80 then followed five stops with no failed call. grpc-js asked no other server, as before. grpc-java wasn't tried.
- **Tried for crashes:** Keeping the caller waiting for such endpoints at all times. But a process's channels to one target share what the library has heard, and a new one needs a whole configuration. grpcio's second, third and fourth channels took 0.3, 7.7 and 9.0 s for their first calls, in place of 2 ms. Refusing lists broke scripts that worked with 0.4.0.
- **Cost:** A channel that is opened just after the stop waits until the next server has answered or failed. Files must be printed again.
- **Test:** `TestAStoppingServerSendsACallerWithAListToTheNext` and `TestACallerWhoseListHasNoServerLeftKeepsItsGateways`. For a crash, `TestKnownIssueACallerWithAListOfServersAsksTheNext`.
