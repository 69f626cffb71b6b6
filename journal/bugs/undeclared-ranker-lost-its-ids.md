# A ranker that declares no inputs lost its IDs, or scored them

**Found by** two independent testers.

| how it showed | cause |
| --- | --- |
| Under `per_row` it got no `shopper` and `products`, and gave other scores than a direct call | The probe saw no use of its made-up IDs, and took that for proof |
| With `max_batch_size=1`, a model that reads its first input scored the shopper's ID | The IDs came first, and one row of them looks like one score |

**Fix.** A model named `ranker` gets every tensor of the query unless it refuses them. The features come first if it also takes them alone, and a request goes as sent only if the order changes nothing. A model of another name gets just `features`, as the manual says.

**Cost.** Under `per_row`, different shoppers no longer share a call to such a model. It is [rated for that](unshared-calls-rated-as-merged.md), which for small queries is many times less. An earlier try was undone for that cost, while the rating still hid it. `--features-input features` says that the model needs no IDs, and brings merging back.

**Tests.** `TestUnderPerRowAModelThatDeclaresNothingGetsTheIDs`, `TestARankerThatReadsOnlyItsFirstInputScoresTheFeatures`.
