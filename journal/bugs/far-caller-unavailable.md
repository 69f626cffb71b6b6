# A far or busy gRPC caller was unavailable for good

- **Found by:** An independent tester, on real processes.
- **How it showed:** With a round trip of 450 ms, every undated ID was refused from the 60th second on.
- **Cause:** Each of its round trips may have filled its socket, so none was a proof.
- **Fix:** While the registrars have their whole memory, two minutes of answered pings with no limit of ours met are a proof for their start.
- **Cost:** After a majority has lost its memory, such a caller must date its requests until that has grown back.
- **Test:** `TestAFarClientGivesASlowProofButNotAcrossAPartition`, `TestAFarCallerIsServedForLongerThanTheRegistrarsRemember`.
