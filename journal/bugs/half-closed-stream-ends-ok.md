# A half-closed stream ended OK after an error

- **Found by:** An independent tester.
- **How it showed:** With `triton_grpc_error`, the error was sent, and the status was OK.
- **Cause:** The close had stopped the stream, and a stopped stream took no new status.
- **Fix:** A query's failure sets the status in either case.
- **Cost:** None.
- **Test:** `TestAHalfClosedStreamEndsWithItsQuerysError`.
