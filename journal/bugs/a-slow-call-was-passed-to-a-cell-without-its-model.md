# A slow call was passed to a cell without its model

**Who found it.** An independent tester. `21d73ed4` has it too.

**How it showed.** Two models had a worker each, in two cells. A call that took 0.6 s of its 1 s got 429 at 0.51 s.

**Cause.** The cell's only machine counted as silent, so its queries were passed on if another cell had machines of any model. That cell's refusal beat the scores.

**Fix.** They are passed on by the rule for a new query: only if another cell has a version that may score them. Otherwise they wait, as with one dispatcher. So where a model's only machine has died, its open queries now end at their deadline, and not at once.

**Test.** `TestASlowCallIsNotPassedToACellThatLacksItsModel`.
