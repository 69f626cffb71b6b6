# Bug reports

Each file reports one bug: how it was found, how it showed, its cause, its fix and its test. A report describes the code of its day, and some of the fixes have since been replaced.
[Known issues](../../README.md#known-issues) lists the bugs that are open now, and [the index](../README.md) lists the design decisions that stand.

These redesigns replaced whole groups of fixes:

| reports on | are superseded by |
| --- | --- |
| requests that were held up, idle clients, spoiled connections, and how long an ID is kept | [dating-requests](../dating-requests.md) and [long-id-memory](../long-id-memory.md) |
| renting after a founding or a restore, and the cuts and tokens that a restore keeps | [ledger](../ledger.md) |
| rolling upgrades, and going back to an earlier release | the same. Nodes of different protocols now refuse each other |
| good queries that were called invalid | [two-strikes](../two-strikes.md) |

A name such as `w07-…` carries the number that the bug had in a list of findings, and reports cite each other by it, as in "W7". Its letter gives the kind:

| letter | kind |
| --- | --- |
| W | wrong answers and second responses |
| U | access, and one caller's harm to another |
| V | saved changes and the budget |
| H | outages |
| Q | good queries that failed |
| T | the rating, and queries in time |
| R | commands and upgrades |
| Z | tests and checkers |
