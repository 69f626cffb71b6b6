# A version that stood in for another got that one's tensors

**Found by** an independent test on real processes, before any release had it. Version 1 read its inputs by place, and had `--ranking-inputs`. Its canary had no flag. Each worker was frozen for 3 s in turn.
Of 2,000 answers, 5 scored the shopper's ID, with status 200. Another 8 came from the canary for a request that had been converted.

**Cause.** A gateway reads a stock ranking query for the shopper's version: unchanged, or converted. A dispatcher gives it to another version if that one has no machine.
The gateway was meant to throw such an answer away, by the signature of the model that gave it. But replies leave the signature out, so that check never held. Its test built a reply that had one.

**Fix.** While both kinds of version serve, the query names the one that it was read for.
That alone still gave 4 wrong answers: while a version was frozen the gateway knew only the other, and its queries went to the first when it woke. So the gateway also looks up any version that it didn't read the query for, and refuses the answer unless that one is known to be of the same kind.

A router refuses an `(unknown)` answer to a query that names a version. It now does so only if the caller named it, and says why.

| option | why not |
| --- | --- |
| only look the signature up, by the reply's version | An answer may name the version `(unknown)` |
| mark a converted query, and have workers refuse the wrong kind | Every stock ranking query would carry the mark, for the sake of a rare rollout |

**Cost.** During such a rollout, the queries that are waiting when their version loses its last machine are refused. With no rollout the two versions get equal shares of the shoppers, whatever their capacity, and a version's first stock ranking queries after it joins or returns are refused until the gateway has heard of it.

**An answer that names `(unknown)`** can't be looked up, so for that moment it passed for the other version's. Its reply now has one bit, which says whether the model declares inputs, and the gateway compares that with how it read the query.

**Tests.** `TestEachShopperKeepsItsVersionBesideOneThatDeclaresNoInputs`, `TestVersionsThatReadByPlaceEachGetTheirOwnOrderWithNoRollout`, `TestAQueryIsNotAnsweredByAVersionOfTheOtherKindThatCameAfterItWasRead`, `TestAnAnswerThatNamesNoVersionCountsOnlyIfTheQueryWasReadForItsKind`, `TestAServerWhoseVersionIsUnknownAnswersAllButThoseWhoNameOne`.
