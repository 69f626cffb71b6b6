# A restore left a former shadow idle, and refused every query

**Found by** an independent tester, on real processes.

**How it showed.** The backup had version 2 as a shadow. It had since been rolled out, and only the registrars knew. After the restore every query got `overloaded` until version 1 had machines again, while version 2's were idle.

**Cause.** A registrar's keepsake could mark a version as a shadow, but had no weights that could unmark one.

**Fix.** A keepsake has the weights, and a restore starts from them as it does from a dispatcher's.

**Cost.** A keepsake grows by about 60 bytes for each version that has shoppers, unless the models share machines.

**Test.** `TestAnyInformantTellsARestoreOfALaterVersionsWeightAndFeatures`.
