# A loop's helpers outlasted a burst, and broke a flood

**Who found it.** The profile of `bench overload`, in which dispatchers awaited a core while others were idle.

**How it showed.** The flood had 56 to 79% of the rating in time, and broke promises 1 and 2.

**Cause.** Any 50 ms at 65% busy had a loop give its writes to other threads, until it was under 35% busy. It never is at the rated load. On a crowded host their wake-ups cost the loop its own core.

**Fix.** It takes 88% over about 500 ms. See [floods](../floods.md#four-causes).

**Test.** `TestALoopGivesItsWritesAwayOnlyWhileItIsShortOfTime`, in its steps "three quarters busy" and "full for a moment".
