# A pipeline couldn't be founded if its cheap model came first

**Found by** an independent tester.

**How it showed.** A file that needs $1.50 of its $3 was refused: "a budget of $0.016706 an hour buys nothing". With its two models swapped it was planned.

**Cause.** Each first pool got a part of the budget in proportion to its floor, even if that was under one machine's price.

**Fix.** A pool's part is at least its cheapest machine, while the budget lasts.

**Test.** `TestAPipelineIsPlannedInEitherOrderOfItsModels` in `settings`.
