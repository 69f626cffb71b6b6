# One sick machine called good queries invalid

**Found by** an independent test.

**How it showed.** One of three servers lost its embedding store, and said 500 for any product outside its cache. The trial's product was cached. Up to 31% of good queries got `invalid` for as long as that lasted, and the machine kept serving.

**Cause.** The dispatcher took one machine's word, and a rejection counted as a good outcome for that machine.

**Fix.** A real model's query is invalid only once a second machine has rejected it too. If that one scores it, it counts against the first, which is soon ejected. A rejection by itself counts neither way. The same run then had 4,500 of 4,500.

**A twin.** A failed batch still counted as running while its queries were sent on. So in a pool of two, the other machine was spared as the last server, and a retry never reached it.

**What failed.** Sent at once, a doubted tenant's second tries took another tenant down to 97%. They now wait for that tenant's slots.

**Test.** `TestOneMachineThatRejectsEveryQueryMakesNoneInvalid`, `TestASecondServersWordTakesOneCall`.

**Cost.** A rejected query takes one more call, and its `invalid` comes that much later, or gives way to deadline-exceeded. A query that crashes a supervised server crashes a second one too.

**Left.** A machine that is alone in its cell for its version is believed. `TestKnownIssueASickMachineThatIsAloneInItsCellMakesNoQueryInvalid`.

## What a second independent test found

| how it showed | fix |
| --- | --- |
| two sick machines of six confirmed each other, and 7 to 11% stayed `invalid` | a machine that has been overruled is no witness for a minute, while there is another |
| near the rating, most bad queries ran out of time waiting for the second machine | a second opinion takes one call, and 95% or more are `invalid` again. The rest end as deadline-exceeded, with the first machine's reason |

**Tests.** `TestTwoSickMachinesAreNoWitnessesForEachOther`, `TestAQueryWithNoTimeForASecondOpinionGetsTheFirstMachinesReason`, `TestOneSickMachineMakesNoQueryInvalidHoweverLateItsVerdict`.

**What failed.** For a while the first machine's word stood if there was no time for a second. A reading of the code found that one sick machine could then make a good query invalid, which is worse than a miss.

**Still open.** Two machines that fall sick together can confirm each other until one has been overruled. A third opinion would cost every bad query another call, and only move the limit to three. `TestKnownIssueTwoMachinesThatFallSickTogetherMakeNoQueryInvalid`.

A machine that is slow to fail is in [slowly-sick-machine.md](slowly-sick-machine.md).
