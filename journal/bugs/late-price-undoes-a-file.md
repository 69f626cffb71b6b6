# A late price undid a file that lists its models

**Found by** an independent tester, on real processes.

**How it showed.** A file raised a price, or moved a type to another offer. A `price` command with an earlier base was then saved, and EC2 billed $1.89 on a budget of $1.

**Cause.** A file gives its offers to all the models at once, with no edit that names them. So the price wasn't recorded as set.

**Fix.** An apply compares the types before and after, and records each one whose offer, price or quota has changed.

**Cost.** None.

**Test.** `TestALatePriceUndoesNoFileThatListsItsModels`.
