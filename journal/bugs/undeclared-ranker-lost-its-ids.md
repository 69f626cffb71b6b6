# A ranker that declares no inputs lost its IDs, or scored them

**Found by** three independent testers.

| how it showed | cause |
| --- | --- |
| Under `per_row` it got no `shopper` and `products`, and gave other scores than a direct call | The probe saw no use of its made-up IDs, and took that for proof |
| With `max_batch_size=1`, a model that reads its first input scored the shopper's ID | The IDs came first, and one row of them looks like one score |
| After the first fix, a model that reads its last input scored the products' IDs, and one of another name lost its IDs | That fix put the features first for every `ranker`, and left out every other model |

**Fix.** A model that declares no inputs gets every tensor of the query, whatever its name and settings, and so does every call of the probe. Only a server that refuses any second input gets just `features`. One that refuses only the trial's IDs gets its callers'.
A tester of that found two more that passed for taking no second input: one with no UINT64, and one that refuses both unknown names and unknown IDs. The probe now tries INT64 too, and compares the words of the two refusals.
One inference is left. If the order changes its answer, it gets the callers' order, unless it scores the features when they come first. A fixed order would give wrong scores either to a model that reads its first input, as the released manual allows, or to one that reads its last.

**Cost.** Under `per_row`, different shoppers no longer share a call to such a model. It is [rated for that](unshared-calls-rated-as-merged.md), which for small queries is many times less. An earlier try was undone for that cost, while the rating still hid it. `--features-input features` says that the model needs no IDs, and brings merging back.

**Tests.** `TestUnderPerRowAModelOfAnyNameGetsTheIDs`, `TestAModelThatNeedsIDsOrRefusesTheTrialsGetsItsCallers`, `TestUnderPerRowAModelThatDeclaresNothingGetsTheIDs`, `TestARankerThatReadsOnlyItsFirstInputScoresTheFeatures`, `TestAModelOfAnyNameThatReadsByPlaceGetsTheFeaturesThereAndTheIDsToo`.
