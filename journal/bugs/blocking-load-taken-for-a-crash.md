# A load that blocked its server was taken for a crash

- **Found by:** a stand-in whose load holds its only thread for 10 s.
- **How it showed:** The load spread to every server, other models lost queries, and a good version was rolled back.
- **Cause:** The worker and the leader both read silence as death.
- **Fix:** While a load is open, a silent server's versions are paused, and its machine stays in the pool. Loads leave every version a copy on a machine that isn't loading. See [loads-that-block-or-fail](../loads-that-block-or-fail.md).
- **Cost:** A server that hangs during a load is restarted only after `load_timeout`.
- **Test:** `TestALoadThatBlocksItsServerIsNoCrash`, `TestAMachineThatHasPausedItsVersionsForALoadIsSilentOnlyIfItsWorkerIs` and `TestLoadsLeaveEveryVersionACopyOnAMachineThatIsNotLoading`.
