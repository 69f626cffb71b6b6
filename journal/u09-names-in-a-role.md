# U9: a node can take another's name in its role

**Found by** a reading of the documents.

**How it showed.** Any holder of a role's certificate can connect under any name.

**Cause.** A certificate proves a role, so that rented machines need none of their own.

**Fix.** None. It needs a certificate for each node, and something that issues them as machines are rented.

**Tests.** `TestKnownIssueANodeCannotTakeAnothersName`.
