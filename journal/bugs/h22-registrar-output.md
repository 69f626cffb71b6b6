# H22: a registrar froze if its standard output was full

**Found by** an independent test.

**Cause.** It printed `{"voting":true}` straight to the descriptor, on its loop, and not through the queue that every other line of a role takes.

**Fix.** The line goes through that queue.

**Test.** `TestARegistrarVotesThoughItsOutputIsFull`.
