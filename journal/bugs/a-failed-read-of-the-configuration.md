# One failed read of the configuration turned its check off

- **Found by:** an independent check on real processes, with a stand-in for Triton whose `/config` fails now and then.
- **How it showed:** An unshared machine with a changed file got one 429 or 400 as it joined, and 119 of 261 answers then had its scores under the version's name. When 5% of the reads got 429 or 503, two shared machines loaded versions again 15 and 8 times in 25 s, and 4 and 30 of about 520 queries failed.
- **Cause:** Any 4xx status meant "this server states no configuration". At the join, that left the machine with no digest to compare. Later it looked like a change. Any other failure of a single read took the version out of service.
- **Fix:** 408 and 429 are no refusals. A read that gets an error is made up to three times. A refusal at the join is final only if the server repeats it after a trial batch. The same runs then had no wrong answer, no failed query and no second load.
- **Left:** While every read fails or hangs, the model gets no queries, since its scores can't be vouched for. An unshared machine whose server always refuses the read isn't checked. A stray 400 or 404 still counts as a change, and two at one join still turn the check off. With 5% of the reads answered 400, and a configuration that changed back and forth, two of four runs had wrong answers, probably for that reason: 19 and 25 of about 4,150. With 429, none of four did.
- **Test:** `TestAServerThatFailedAReadAtTheJoinIsNotTakenToStateNoConfiguration` and `TestAFailedReadOfTheConfigurationIsRepeatedAndIsNoChange`.
