# A worker sent a call on a connection that it had just closed

**Found by** an independent test. The fix of [W11](w11-swapped-answers.md) caused it.

**How it showed.** Under queries that a REST server rejected with 500, healthy workers left the pool, and callers were given "use of closed network connection" as the model's reason.

**Cause.** The connection of an error was closed after `net/http` had put it back among the idle ones. And the library doesn't send a message again once the write of a large body has failed, so a server's own close of an idle connection did the same.

**Fix.** A call has a transport to itself until its answer has been judged. A message that gets no byte of an answer on a used connection is sent again on a new one, whatever the error.

**Test.** `TestAnErrorOrAClosedConnectionCostsNoOtherCall`.
