# A tenant was refused for half a second after its flood had ended

**Found by.** Random floods in the simulator.

**How it showed.** Back within its share, the tenant had 98.8% of its products in time.

**Cause.** The flood leaves its backlog at the limit, and it counts as borrowing until its excess has faded. Any burst meanwhile was refused.

**Fix.** A CUSUM test sees the end of a heavy flood within some tens of milliseconds, and lets the account borrow up to twice as much (`share/lull.go`). The work is still charged, and its queries still give way to the other tenants'. Of 20 seeds, 2 broke the promise, and none does.
We didn't clear the account's excess instead, since a flood in pulses would then start afresh at each.

**Test.** `TestATenantIsServedAsSoonAsItsFloodEnds`.

## Floods whose goodput stays low

Nothing was tried for these, for the following reasons. Goodput is counted in products, and an urgent product takes more machine time.

- `AFloodWithAVeryShortDeadline…`: the other tenant uses 80% of the rating, and batches of 8 ms score under half as much in the rest. That makes the 90% that is measured.
- `AnUrgentFloodOnASmallPool…`: an accelerator scores at most 52,000 products a second within 20 ms, against 72,000 within a second. So 97% is out of reach, though the 47% that is measured could be bettered.
- `AFloodOfQueriesThatFillTheCell…`: each holds every machine for over half of the other tenant's deadline. The spare share that protects that tenant is what lowers the goodput.

## Two tests that pass by little

The lull at first applied to senders too. That, and a second without sampling at the start, moved `overload-noisy` to 98.96% and `rated-noisy` from 85.7% in time to 84.2%, against bounds of 99% and 85%.
Both were put back, and both tests pass. Neither has any margin, so an unrelated change can tip them.
