# Nothing is rented for parked machines

A reading of the promises raised it: the rating falls under a fixed demand, with room in the budget.

A dispatcher parks machines when the hosts that it already uses can't carry their batches. It parks whatever is beyond that load, so a new machine on those hosts, or behind that dispatcher, is parked in turn.
Treating the parked share as a speed would pass `TestKnownIssueParkedMachinesLeaveAFixedDemandMet`, whose stand-in parks a fixed half. On real hosts it would rent up to the budget for nothing, and add the new machines' beats to the load.
[short-stalls.md](../short-stalls.md) made the same choice. It was not tried again.

Renting helps only where the workers' hosts are short and new machines land on others. The dispatcher can't tell which end is short. A trial step that is kept only if the answers in time rise, as for the reserve, is the design left to try.

## The two tests of parking

`TestParkedMachinesAreReported` and `TestTheWeakestMachinesAreParkedFirst` once read one summary, 2 s after the hosts weakened, and now let one of four miss. That hides no regression.
The limit is first lifted at about that moment. Over 12 seeds, fewer than 10 machines were parked in that summary in 5 runs of `c2b517d`, and in 5 of today's code. The mean share in time was 72% and 70%.
So the earlier form passed by its seed, and was not put back.
