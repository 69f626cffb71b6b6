# A new leader forgot the notice of outdated Pods

- **Found by:** an independent tester, in a plain `helm upgrade` with a boot of 40 s.
- **How it showed:** The rating fell by a quarter for a boot, though the budget had room.
- **Cause:** An outdated Pod's notice lives in the leader's memory, and an upgrade restarts the leader. The next gave none while replacements were booting, and a warned machine with no known notice isn't rated.
- **Fix:** A term's first batch waits for no replacement. Every leader picks the same Pods. A Pod on a lost node no longer holds later batches up either.
- **Test:** `TestOutdatedPodsAreReplacedInBatchesWhileTheNewOnesWork`.
