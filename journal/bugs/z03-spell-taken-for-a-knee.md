# Z3: `profile` took a slow spell for a knee

- **Found by:** CI, and then a count over simulated hosts.
- **How it showed:** A host without a knee was given one: 5 of 300 with spells of 2 s, and about 160 of 6,000 with spells of many lengths.
- **Cause:** A knee had to repeat only twice, and a spell passes one such drive in five by chance. The pauses were all alike, so spells with a period of their own could fall in step.
- **Fix:** It must repeat nine times, after pauses that differ. Seven of the drives come once the sustained share is known, when the pauses are shorter. None of the 6,000 hosts gets a knee now, and the five real knees of the tests are found as before.
- **Cost:** Finding a knee takes seven more drives. On a host that has spells as well, a real knee is missed more often, and is left to the dispatchers.
- **Test:** `TestANeighborsSpellsAreNoKneeAndNoError`, which allowed 2% and now allows none.
