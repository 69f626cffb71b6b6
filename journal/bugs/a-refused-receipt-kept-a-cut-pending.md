# A refused receipt kept a budget cut pending

*Model-written.*

**Seen.** With the namespace's quota of ConfigMaps full, a request for Pods kept its money for good, and a cut stayed pending, though no Pod could start.

**Cause.** A request was settled only by its receipt, and a withdrawal is a receipt too. The provider reported the 403 as an error that settles nothing, and stated no time after which a launch can no longer land.

**Fix.** A refused receipt is `ErrRejected`, since a call that has no receipt lifts no gate. That settles a request at once unless an earlier copy is in doubt.
For that case the provider now states its `Doubt`: 6 s, which is the time within which a call may write a receipt, and on which the count of a new epoch already rests. The ledger's rule for EC2 then applies unchanged.
A receipt that lands later names Pods whose gates nobody lifts, and those are released as orphans.

Writing the withdrawal into the owner's ConfigMap would need no quota, but an admission rule can refuse that too, and a launch would have two objects to agree with.

**Test.** `TestARequestWhoseReceiptIsRefusedFreesItsMoney`.
