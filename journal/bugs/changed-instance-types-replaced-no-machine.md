# Changed instance types replaced no machine

**Found** by giving a type another EC2 instance type, with that one's quicker curve.

**It showed** as missed queries. The old instances stayed, the new curve rated them, and `diff` saw nothing.

**Cause.** A machine knows only its type's name, and nothing compared a type's instance types before and after an edit.

**Fix.** When a type loses an instance type, its rented machines are marked in the saved state, and replaced as the budget has room.
If its profile gets quicker too, the edit is refused, and says to rename the type. So is a later edit that makes it quicker while any of those machines serves, which the first fix let through. The first fix refused a slower one as well, which only under-rates the old machines for a while. Keeping two profiles under one name would need a second name anyway, in the ledger, the cloud's tags and the workers, and a renamed type already has that.

**Tests.** `TestMachinesOfADroppedInstanceTypeAreReplaced` and `TestNoMachineIsRatedByAnotherInstanceTypesCurve`.
