# Slots that compete were taken for a knee

- **Found by:** a simulated server with two instances and four slots, under a rising load.
- **How it showed:** At its limit, a healthy machine was paused again and again, fell to a twentieth of its share within a second, and was replaced. 39% of the queries were in time for those 10 s.
- **Cause:** Its batches are quick while few run, and twice as slow in a burst. A pause empties the server, so the next batch is quick again. That is just what a knee looks like, and each cure halved the share.
- **Fix:** A throttled machine scores fewer products a second than it did, and a crowded one doesn't. So a machine with several slots and no listed knee is tested only once it has lost a sixth of its throughput.
- **What failed:** Counting throughput in the profile's time. A server that merges small calls does twice the profile's work on them, so full batches looked like a loss.
- **Not covered:** a machine with a listed knee whose slots also compete.
- **Tests:** `TestSlotsThatCompeteAreNotTakenForAKnee` and `TestAServerWithFewerInstancesThanSlotsHoldsItsRating`. `TestAMachineWithSeveralSlotsLearnsAKneeThatItsProfileLacks` has the other side.
