# `bench` and `up` failed when `LARKSPUR_CREDENTIALS` was set

*Model-written.*

**Seen.** With the variable set and no `--credentials`, both failed after a minute, with "has not reached the cloud".

**Cause.** They make credentials of their own, and append the variable to the user's environment for their children. `os/exec` keeps the last value of each variable, but package `proc` calls `ForkExec` itself, and a Go program reads the first. So the children used the user's credentials. A `GOMAXPROCS` in the user's environment overrode each role's in the same way.

**Fix.** `proc` passes only the last value of each variable. `TestAChildGetsOnlyTheLastValueOfAVariable` checks it.
