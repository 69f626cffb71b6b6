# `workers` listed none during the upgrade from `ae0c69b`

**Found by.** An independent test.

**How it showed.** The manual's wait for a worker never ended.

**Cause.** That release's dispatchers report their machines' states, and don't describe them.

**Fix.** Until a dispatcher has described its workers, the list shows their states.

**Tests.** `TestWorkersThatTheirDispatcherNeverDescribesAreListed`.

**What else was tried, and what is left.** Nothing else was tried.
