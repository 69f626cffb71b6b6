# A graceful restart of a host agent broke a window

**Found by.** An independent test.

**How it showed.** A third of the machines ended with the agent, and 86% of queries were in time in the worst 10 s.

**Cause.** Nothing drained the machines, or lowered the rating first.

**Fix.** A stopping agent tells the cloud, which gives its machines a reclaim notice of a boot and 20 s, and places no more there. The agent goes once they have been released. It goes at once if no other agent stays, or there is no controller or cloud.

**Tests.** `TestAHostThatStopsWaitsForItsMachinesReplacements`.

**What else was tried, and what is left.** The only agent of a cluster still takes its machines with it: they have nowhere to go.
