# A restore gave a canary every shopper

**Found by** reading the code, while fixing which versions may stand in.

**How it showed.** The backup had a canary of 5%, and only the canary's machines outlived the controllers. The restore gave it all the weight until the other version had machines again.

**Cause.** After a restore the weights follow the machines that are found, and that left out only shadows. It could give a version that was rolled back its shoppers again, too.

**Fix.** It leaves out a canary, and a version that was taken back and has no shoppers.

**Cost.** The other shoppers are refused until their own version has machines.

**Test.** `TestARestoreGivesACanaryNoMoreShoppersBecauseOnlyItsMachinesAreLeft`.
