# Z6: the checker blamed a fixed pool for giving back its stand-ins

- **Found by:** a reading of a simulated run. A fixed pool of 85 rented 9 machines during a slow spell, and released them when it was over.
- **How it showed:** Ten violations of `2.released`, though the whole declared pool stayed and was well.
- **Cause:** The checker took every machine of a fixed pool to be needed, however many there were. Only a release within 30 s of the pool's growth passed, as a replacement.
- **Fix:** A machine may also go if those that stay, and have no trouble at all, reach the declared pool's limit. Every other release is judged as before.
- **Tests:** `TestAFixedPoolGivesBackOnlyWhatItHasToSpare` plants one release too many, and a stand-in that goes while a machine is still slow, noisy or warned.
- **What failed, or was guessed wrong:** Counting a slowed machine as a fraction, as for a demand. The count is rounded up, so the stand-in for a lone slow machine could have gone unnoticed.
