# A ranker that declares no inputs lost its IDs, or scored them

**Found by** three independent testers.

| how it showed | cause |
| --- | --- |
| Under `per_row` it got no `shopper` and `products`, and gave other scores than a direct call | The probe saw no use of its made-up IDs, and took that for proof |
| With `max_batch_size=1`, a model that reads its first input scored the shopper's ID | The IDs came first, and one row of them looks like one score |
| After the first fix, a model that reads its last input scored the products' IDs, and one of another name lost its IDs | That fix put the features first for every `ranker`, and left out every other model |

**Fix.** A model named `ranker` gets every tensor of the query unless it refuses them. So does any other without `per_row`. If the order changes its answer, it gets the callers' order, unless it scores the features when they come first. Under `per_row`, a model of another name still gets just `features`, which is a known issue.

**Cost.** Under `per_row`, different shoppers no longer share a call to such a model. It is [rated for that](unshared-calls-rated-as-merged.md), which for small queries is many times less. An earlier try was undone for that cost, while the rating still hid it. `--features-input features` says that the model needs no IDs, and brings merging back.

**Tests.** `TestUnderPerRowAModelThatDeclaresNothingGetsTheIDs`, `TestARankerThatReadsOnlyItsFirstInputScoresTheFeatures`, `TestAModelOfAnyNameThatReadsByPlaceGetsTheFeaturesThereAndTheIDsToo`.
