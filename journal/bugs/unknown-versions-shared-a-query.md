# Machines whose version was unknown shared a query

**Found by** an independent test on real processes. Three workers had a `start` command without `{version}`, and `per_row=*`. Their servers named no version, and differed only for one value of a feature. All 30 answers mixed two or three sets of weights.

**Cause.** Such a machine, like one that is rented with a fixed URL or image, has the ordered version's name inside the cluster. Its answers said `(unknown)`, but the test for splitting asked only whether that name was empty. An equal answer to one fixed request then counted as permission, though it can only be [a veto](w13-unnamed-weights.md).

**Fix.** Queries are split only if the server, a load by name or the operator gave the version.

**Cost.** Those machines neither merge nor split, so `per_row` gains them nothing until their command, URL or template has `{version}`, or their server names one. The worker's log says so.

**Test.** `TestAVersionThatWasOnlyOrderedKeepsAQueryToOneMachine`.
