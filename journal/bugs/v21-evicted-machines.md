# V21: evicted machines are billed, and aren't in the version's sum

A reading of the documents against the promises raised it: a version's machines, draining ones included, must sum to at most its budget, and an evicted machine drains.

It needs no fix, and none exists. A cut must be saved together with the smaller pool, and nothing may be released for a cut that isn't saved. So at the moment of the cut the ledger has machines that no
version within the new budget can hold. The promise allows for just that: a machine outside the saved pool must be released within 10 s. An evicted machine is one of those, listed only so that dispatchers drain it and a new leader releases it.

Its price is in the liability until its bill has ended, so nothing is rented with that money, and the operator is told that the cut is pending. `TestNothingIsRentedUntilTheLedgerIsUnderACut` holds it to that.
