# `profile`'s defaults left nine tenths of a fast machine unused

- **Found by:** a trial with a stand-in for an accelerator.
- **How it showed:** It was rated at 1,570 queries a second, and held 28,000 with `--largest 32768 --slots 2`. Nothing hinted at those flags.
- **Cause:** The defaults were 1,000 products and one slot, for any server.
- **Fix:** `profile` searches for both. See [profiles-without-tuning](../profiles-without-tuning.md).
- **Tests:** `TestDefaultsFindWhatAnyServerCanDo`, `TestSlotsThatOnlyQueueAddNothingToALimit`, `TestAProfileKeepsWithinAServersLimits`.
- **What failed, or was guessed wrong:** The old timing of several slots couldn't have chosen among them. It started all the calls at once, so four slots on one instance seemed 1.6 times as fast as one.
