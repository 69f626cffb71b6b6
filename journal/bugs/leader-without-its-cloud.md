# A controller that was started without its cloud never handed over

**Found by.** A reading of the code.

**How it showed.** A cut that it saved was never carried out.

**Cause.** Only a leader with a provider could be cut off from the cloud.

**Fix.** One with rented machines and no provider counts as cut off too, and doesn't take over for the dispatchers.

**Tests.** `TestAControllerThatWasStartedWithoutItsCloudHandsOver`.

**What else was tried, and what is left.** With nothing rented, it can't tell that the cluster has a cloud.
