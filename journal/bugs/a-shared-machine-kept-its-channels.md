# A shared machine kept its channels to a server that it had left

- **Found by:** moving the workers' tests into [virtual time](../tests-on-a-starved-host.md), which reports goroutines that are left.
- **How it showed:** Each time a shared machine left the pool, it kept one connection for each version that it had loaded, and by gRPC that channel's goroutines.
- **Cause:** Only a version's unload closed its client.
- **Fix:** The end of a stay closes them all. A gRPC channel is also closed away from the worker's loop now: the library waits up to 5 s for its last frame to be written.
- **Test:** `TestASharedMachineThatLeavesKeepsNoChannelToItsServer`.
