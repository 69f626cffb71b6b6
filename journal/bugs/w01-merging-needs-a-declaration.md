# W1, Q2, Q3: queries were merged and split on a guess

**Found by** independent tests on real processes. Seven of seven models whose rows depend on each other gave wrong scores with status 200. Others had every ranking query called `invalid`, and so had queries whose inputs differ in length.

**Cause.** A probe that saw nothing, a probe that failed, and a stated `max_batch_size` each counted as permission. Ranking queries had no way to go whole, so they were merged or refused.

**Fix.** Only `per_row` allows merging and splitting. The probe is a veto, whose verdict is in the signature, and a probe that a cold server may have spoilt is made again after the trials. Every other query is a batch of its own, however large.
Inputs of unequal lengths go whole, and a whole query's count of products is only a measure of its work.

**Tests.** `TestAModelWhoseRowsDependOnEachOtherGetsEachQueryWholeAndAlone`, `TestOnlyADeclarationThatNoProbeDisprovesDividesQueries`, `TestInputsOfAnyLengthsReachTheModel`, `TestASqueezedRankerKeepsItsDeclarationForRankingQueriesAlone`.

**Cost.** Without `per_row` each query pays a call's fixed time. On the reference catalog, 30,000 queries a second plan at $565 a billion answers when they go whole. A model that is mostly fixed time loses far more: with 20 products a query, and 11 ms for one product or 31 ms for 1,000, the limit falls 18 times.

**A mistake.** The first version cleared a declaration for both kinds of query at once. A ranker that ends in `squeeze()` gives one row as a scalar, which changes its own answer's shape but no score, so the two kinds now have a verdict each.

A second test put a new worker behind a dispatcher of `c2b517d`, which split a softmax model's ranking queries where the old worker had refused them. The worker now fails such batches (`TestADispatcherThatSplitsEveryRankingQueryGetsScoresOnlyUnderADeclaration`).

**Left.** No probe can disprove every false `per_row`. A dependence of a millionth, which the old probe saw, now passes for noise in the last bits.
