# A partition of two minutes broke a busy gRPC connection

- **Found by:** An independent tester, on real processes.
- **How it showed:** grpc-go sent its queued calls again, and 50 of 50 IDs were answered twice.
- **Cause:** Each ping that our own socket took counted as progress, so the kernel's time for retries never grew past 101 s. And an answer's mark was taken up to 0.4 s late, so it covered pings that were then lost.
- **Fix:** Only an acknowledgement is progress. It is followed on every connection, since the kernel counts from the first lost ping. Each answer is marked as the socket takes it.
- **Cost:** One system call a second for each connection that has been written to.
- **Test:** `TestAPartitionBreaksNoConnectionWhoseAnswersHaveArrived`, `TestAPartitionBreaksNoConnectionWhoseAnswerIsOnItsWay`.
