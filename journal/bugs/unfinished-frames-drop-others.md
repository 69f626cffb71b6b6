# One tenant's small unfinished frames had others' larger ones dropped

- **Found by:** An independent tester, on real processes.
- **How it showed:** Beside 2,100 unfinished frames of 128 KiB, a proxy with queries of 400 KB had 1 of 500 answered.
- **Cause:** At the limit the largest frame was dropped, whoever held the memory.
- **Fix:** The tenant that holds most gives up its largest. Without a tenant's token, a host does.
- **Cost:** None.
- **Test:** `TestManySmallUnfinishedFramesCostNoOtherPeerALargerOne`.
