# One tenant's refused flood filled the registrars

**Found by** an independent tester.

**How it showed.** With `--max-keys 100000`, a tenant of weight 0 flooded for 11 s. Another had 22% in time for the next 260 s.

**Cause.** A refusal is a response, and takes a key. The table was first come, first served, and stayed full until its keys expired.

**Fix.** Keys are admitted at a rate that can't fill the table, shared by weights, or among groups of callers. A flood past its share and the spare room gets `unavailable`, with the reason, where it got `overloaded`.

**Test.** `TestAFloodTakesNoOtherSendersRoomEvenThroughARollingRestart`, `TestNoSendersTakeMoreKeysThanFitAndNoneLessThanItsShare`.
