# The test of a restore on Kubernetes failed now and then

- **Found by:** CI.
- **How it showed:** A controller's pod ended with status 2 and an empty log.
- **Cause:** The test stopped the controllers just as they started. By inference, SIGTERM came before the program's handler, which a Go program that is process 1 ends so.
- **Fix:** The test waits until they answer their liveness probe. No check changed.
- **Test:** `TestTheValuesReachARestoredClusterAndOneWithNoMachines`.
