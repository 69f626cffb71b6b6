# Full registrars that restarted together never finished their copies

**Found by** an independent tester, on real processes, after 30 minutes at 98% of the room. All three were killed and started on their folders. None said `voting` in the next 5 minutes. Each gave up
its copies every 2 s for want of room, and wrote their keys to its folder again each time.

**Cause.** Each copies the others into a table that its folder has already filled. A key that is exact at one and a fingerprint at another is then in both tiers, and one that comes from two sources is
in the old set twice until its shard is swept. The exact keys that are kept for a light load never gave way, and a shard that had no room for a fingerprint was swept only once in 2 s. So a copy
met a full shard, and began again.

**Fix** (`registrar/sweep.go`). Exact keys that are over 65 s old leave a quarter of a shard's room free. A shard that has grown since its last sweep is swept before it refuses a fingerprint.

**Cost.** In a table that is nearly full, a repeat gets `unavailable` in place of `duplicate ID` somewhat sooner.

**Test.** `TestFullRegistrarsThatRestartTogetherCopyEachOtherAtOnce`.
