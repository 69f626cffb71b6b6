# A sound model was refused for a minute after its processes were killed

- **Found by:** an independent tester, on shared machines with a process for each version.
- **How it showed:** One kill of a quiet model's processes, or two of a busy one's, left it with no answers for 61 s, though it starts in under a second.
- **Cause:** A copy that broke waited as long as one that had never loaded, even if its version served nowhere.
- **Fix:** Such a version is tried again after 2 s, and the wait doubles with each further loss, up to the minute. One that crashes a server which others share still waits.
- **Cost:** A version that really keeps crashing its own process is started five times more.
- **Test:** `TestAKilledVersionThatServesNowhereIsSoonTriedAgain`.
