# A wait for a dead registrar's IDs had no name

**Trigger.** One registrar of three is replaced, and another dies before the replacement has copied it. That takes 6 s with little load, and minutes at the peak. The same happens if two are replaced on the operator's word, and the third dies.

**What happened.** No query with an ID was answered for 30 minutes, or until the dead one was started. `status` named no wait, no alert asked for the word, and `members forget` changed nothing.

**Cause.** A replacement needs its peers twice: to accept its identity, and to give it their IDs. The leader looked only at the first.

**Fix.** A registrar tells the leader that it has yet to copy. If such registrars and the silent ones are a majority, the leader asks for the word, and marks their identities as having no full copy to wait for.

**Test.** `TestTheLeaderNamesTheWaitWhenARegistrarDiesBeforeAReplacementHasCopiedIt`.
