# U9: a node could take another's name in its role

**Found by** a reading of the documents.

**How it showed.** A second dispatcher, started under a running one's name, took its place in the membership. The two then pushed each other out, at about ten versions a second.

**Cause.** A certificate proves a role, so that rented machines need none of their own. Each role took a known name for a restart.

**Fix.** Each process makes a key, and signs its TLS session with it, so no peer can replay the proof. At each listener a name belongs to the key under which it is connected. When another comes, the holder is asked.
If it answers within a second, the newcomer is refused. If not, the holder loses its connections. A dispatcher may also join only under the name of its connection.

**Tests.** `TestANodeCannotTakeAnothersName`, `TestANodeThatRestartsGetsItsNameBack`, `TestASilentNodeLosesItsNameAndItsConnections`.

**Choices.** TCP's keep-alive would do without a question, but a frozen process would then keep its name from its replacement for good.

**Left.** The name of a node that is down, silent, of `c2b517d`, or not connected to that listener can be taken. A process with a node's files and flags is all that a restart is, so only a certificate for each node could tell them apart. `TestKnownIssueANodeCannotTakeTheNameOfOneThatIsDown`.

**Cost.** A node whose host went without closing its connections waits up to 1 s more to rejoin. A handshake has one more signature.
