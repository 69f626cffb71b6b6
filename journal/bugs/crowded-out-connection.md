# A Go client on a very slow link dropped a healthy connection

**Found by** an independent test, at 400 kbit/s behind a deep queue. Of 24 large queries, 20 ended "the connection to the dispatcher was lost", with no fault.

**Cause.** Large queries go on a connection of their own. The frames of one connection waited for over 1.5 s behind the bytes of the other, and the client took it for dead.

**Fix.** A connection with open queries is kept while parts of frames come on another to the same dispatcher.

**Test.** `TestAConnectionIsKeptWhileBytesComeOnAnotherToItsDispatcher`.
