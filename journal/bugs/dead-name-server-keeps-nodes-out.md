# One dead name server kept restarted nodes out

**Found by** an independent tester.

**How it showed.** The first of two name servers fell silent, so a look-up took 5 s. A restarted worker and dispatcher were still out after 60 s, and the pool could empty.

**Cause.** The look-up ran inside each dial's time, which is 1.5 to 5 s, and ended with it. No answer was kept.

**Fix.** A look-up outlasts its dial, and its answer serves the next. A dial that has an earlier answer waits 100 ms for a fresh one. So while the name servers are slow, a node pays 5 s for each name once, and follows a change of address one look-up late. An answer that the name doesn't exist is believed. The portable Go client had the same flaw, and now dials by the same code.

**Test.** `TestADialThatCannotWaitForTheNameServersGetsTheirLastAnswer`.
