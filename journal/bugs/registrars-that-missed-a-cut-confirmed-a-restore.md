# Registrars that had missed a cut confirmed a restore

*Model-written.*

**What happened.** Two registrars of three were down while the operator cut the budget from $0.50 to $0.20. Every node then went down, and only those two came back for the restore.
They confirmed it, and the cloud billed $0.50 until the third returned.

**Cause.** A registrar can't know what it missed. The cloud did know, since a cut marks the remaining machines with its version, but a restore ignored every mark below its own number.

**Fix.** A restore keeps the latest version that its source or any informant knows. A higher one on the cloud reopens the wait before anything is rented. [The options](../confirming-a-restore.md#a-majority-that-had-missed-the-change) say what is left.

**Test.** `TestRegistrarsThatMissedACutDoNotOutweighTheCloud`.

A restore now needs [every registrar](../confirming-a-restore.md#every-registrar), which also covers a change that leaves no mark on the cloud.
