# T11: a noisy machine never learned a knee that its profile lacks

- **Found by:** a reading of the code.
- **How it showed:** It stayed throttled for as long as it was busy, at half its speed where 0.7 could be had.
- **Cause:** Only a steady machine was tested, since [a neighbour's spells](../learning.md#no-cooldown-for-a-noisy-machine-without-a-knee) look like a knee.
- **Fix:** A spell ends by itself, and throttling doesn't. So a busy machine whose last few batches have taken 1.5 times as long for 5 s is tested. Once two such tests in a row have shown a knee, it is tested at once.
- **Cost:** A noisy machine that really slows for over 5 s is paused once, for about a second.
- **Tests:** `TestANoisyMachineLearnsAKneeThatItsProfileLacks`, with noise of 6 to 15% and four shares. `TestAMachineWithNoisyNeighborsIsNeverPaused` still passes.
- **What failed:** Starting the wait at a jump in the pace's estimate. At 15% of noise no two batches stand out, and the filter takes the change for noise. It also let chance cure a slowdown of 1.3 twice, once in 27,000 runs.
- **A regression of the first fix,** found by an independent test on real processes: one cure was enough to test the next slowdown at once. So a spell of 5.5 s and a short one after it held the rating at 60% for minutes. `TestASpellThatEndsInACooldownAndAShortOneAfterItTeachNoKnee` shows that.
