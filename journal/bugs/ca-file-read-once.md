# A worker read its model server's authority only once

**Found by** a reading of the code.

**Cause.** `ca_file` was read at the start, unlike the token and the worker's own certificate. After the authority was replaced, the worker stayed out of the pool until it was restarted.

**Fix.** It is read for each connection.

**Test.** `TestAReplacedCAFileCountsFromTheNextConnection`.
