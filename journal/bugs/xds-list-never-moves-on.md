# A bootstrap file with several addresses never moved on from the first

- **Found by:** An independent tester, on real processes.
- **How it showed:** About 1,100 of 1,200 calls failed once both listed dispatchers had stopped, though a third was ready.
- **Cause:** By gRFC A71 a library tries the next server only while it lacks some resource.
- **Fix:** None. The command refused a list for a while, which broke scripts that worked with 0.4.0, and mended no file. It now warns. A parting update that names a missing resource would make a library move on, but not after a crash, and by reading it fails the calls of one that has no next server. That wasn't built.
- **Cost:** None. A file with a list keeps the fault.
- **Test:** `TestKnownIssueACallerWithAListOfServersAsksTheNext`.
