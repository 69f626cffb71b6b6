# A fixed pool released sound machines when another type slowed down

**Found by.** An independent tester, in the simulator, on a workload that we don't have.

**The search.** None of 170 random fixed pools showed it on release 0.5.0. Of 100 more, half of which had a catalog that was far off for the *other* type, 3 did.

**Cause.** When one type slows down, the others take its load. That drives them where their profile has never been tried: into a knee that is lower than listed, or to large batches that they run badly.
They had been well and now ran at under half speed, so they counted as degraded. On a full budget they were released to make room for new machines, which were just the same.

**Fix.** Without a demand, no slow machine goes before its replacement if its trouble began while another type was short of capacity, or if the rest of its own type runs under 90% of its profile.

The sweep showed two more early releases, which are mended too:

- Slow machines of a fixed pool at its quota went first, though the budget had room. That rule is for swapping to another type, which a fixed pool never does.
- When most machines had been slow, the last to recover were replaced the moment that they were a minority. They now get 6 s more. With batches of seconds that isn't always enough.

**Cost.** Such a machine may really be faulty. On a full budget it then stays, rated for what it does.

**Test.** `TestAFixedPoolKeepsTheMachinesThatTakeOnASlowTypesLoad`.

## Spare machines went just after the others had slowed down

A random schedule with zones found a second cause. Stand-ins were released when their successors came up, 4 s after the rest of the pool had slowed to a third. For its first 8 or 13 s, a degraded machine still counts in the plan at full speed.
No machine now counts as spare while more such machines are undecided than the first reserve covers. `TestNoMachineIsSpareJustAfterTheOthersHaveSlowedDown` shows it.
