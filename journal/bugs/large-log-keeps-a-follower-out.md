# A large state, or a slow link, kept a restarted controller out for good

- **Found by:** an independent tester.
- **How it showed:** With 68 MiB of log, or 4 MB over 10 Mbit/s, it said `waiting to hear from` both peers for as long as it was watched.
- **Cause:** The log went as base64 in one frame of at most 64 MiB. Part of a frame didn't count as life, so the link was dropped after 3 s.
- **Fix:** Every message between controllers goes in pieces of 16 KiB, each of which counts as life, and a log goes as protobuf. A state of over 1 MiB is encoded and written on another goroutine, from a replay of the log, and so is its backup. That takes a second copy of the state in memory meanwhile. The two cases now recover in 13 s and 9 s.
- **Test:** `TestALargeLogCrossesASlowLink` and `TestALargeStateIsEncodedAndWrittenBesideRaftsGoroutine`.
- **What is left:** Each peer sends its own copy of the log. A message holds 2 GiB at most, and a backup 1 GiB.
