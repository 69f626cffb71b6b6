# `explain` hid a duplicate, and named no model

*Model-written.*

**Seen.** One ID went to two models. The second caller got `duplicate ID`, but `explain` said only that both were predicted, and named neither model.

**Cause.** A gateway wins the ID while a cell scores the rows, and only the cell kept a trace.

**Fix.** A trace names its model and version, and a gateway remembers the last 4,096 attempts whose IDs it couldn't win. `TestAnExplanationNamesTheModelAndShowsADuplicate` checks it.

**Left.** The cell's entry for such an attempt is listed too. Joining the two needs a number for each attempt that is unique across gateways, and queries carry none. An answer that a gateway drops as it writes it, after a pause, has only the cell's entry.
