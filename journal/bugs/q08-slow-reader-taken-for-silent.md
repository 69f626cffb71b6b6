# Q8, Q10: stock connections were closed with their answers unsent

**Found by** an independent test.

**How it showed.** A gRPC client on a slow link was reset. A client that closed its sending half got nothing. A connection whose answer was leaving was replaced as the idlest.

**Cause.** A socket wasn't read while 1 MiB waited for it, which looked like the client's silence. A query stopped counting as open once the backend had its result. The end of the incoming stream closed the connection.

**Fix.** Stock sockets are always read. A ping's wait doesn't count while the backlog ahead of it moves, nor does an answer's. A query is open until its answer has left. After a half-close, the open requests are answered.

**Tests.** `TestASlowLinkIsNotTakenForASilentOne`, `TestAnAnswerThatIsReadSlowlyButSteadilyOutlastsTheTimeout`, `TestAClientThatClosesItsHalfGetsItsAnswers`, `TestAConnectionIsInUseUntilItsAnswerHasLeft`.
