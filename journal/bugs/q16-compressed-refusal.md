# Q16: a compressed message that was refused had no ID in its error

**Found by** an independent test.

**How it showed.** With no room for bodies, a stream's errors named no query.

**Cause.** Only plain messages were searched for their ID.

**Fix.** The start of a refused message is decompressed, wherever it is refused.

**Tests.** `TestACompressedMessageThatIsRefusedKeepsItsID`.
