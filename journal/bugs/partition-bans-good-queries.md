# One partition banned good queries for a minute or more

**Found by** an independent test.

**How it showed.** A dispatcher was cut off for 4 s. Each real model's query that had been split or hedged then was refused whenever its content came again, still a minute later. Windows after the excused one had 94 to 97% in time.

**Cause.** Each lost worker counted as a crash under that content, and two made it [the culprit](h09-fatal-query-again.md). But workers go together in a partition. A twin: so do those of a host that is lost.

**Fix.** Workers that are lost under one query count against its content for 8 s from when they were last heard, however many they are. After that it is only a suspect. The long ban needs a model server's crash, or another loss when the content is sent again.

**Test.** `TestAFaultThatTakesSeveralWorkersBansNoContentForLong`.

**Cost.** A query that kills workers with their servers takes a third, if it is sent again after 8 s or to another cell.

**Left.** By a reading of the code, two servers that crash together under one split query still ban it, and a query that was on two lost workers still ends early.
