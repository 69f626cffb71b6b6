# The audit, run again

A model that wrote none of the product or the audit ran [the audit](audit.md) once, unchanged, at `cd9f889`. It also read the tests that
had been changed after a failure.

    go run ./test/audit --seed 90417

## The run

Eight cases at a time on a shared 32-core machine, for 7.1 minutes. The self-test found all 61 planted violations. The 68 cases
sent 2,396,320 queries as load, and 2,839,165 copies in all.
**It failed: 16 violations in three cases, nothing void, and 6,745 edges. No ID had a second response, no score was wrong, and promises 3 and 4 held.**

| case | clause | violations | what happened |
| --- | --- | --- | --- |
| `blips` | `1.answered` | 2 | Predictions came after 521 and 526 ms, against a limit of 500 |
| `cells-blips` | `1.answered` | 1 | One came after 528 ms |
| `bench-two-deadlines` | `2.queries` | 1 | 35,304 of 35,830 (98.53%) were in time in the window from 3.1 s, before any fault. 516 of the misses were late predictions |
| the same | `2.group` | 11 | The class with a deadline of 25 ms had 98.28%. The rest are clients and size quartiles |
| the same | `2.shedding` | 1 | 96.99% of the queries not refused at once were in time in the window from 29.4 s. 1,074 were late predictions |

- The three late answers are alike. Each was a REST query to a gateway that its client could reach throughout. It was sent 7 to 34 ms
  before the dispatcher that scored it lost all packets for 0.16 s. No stall explains them. The run before had three such answers, which
  were void. The cause wasn't found.
- The product's own checker also failed `bench-two-deadlines`, with 98.536% and 96.979%. The witness saw no stall over 20 ms, but the hypervisor withheld 4.7
  cores on average, and 0.15% of the witness's round trips took over 5 ms. The host may have played a part. So may `54f5385`, which had just cut
  the most that is set aside for a path from a quarter of the deadline to a tenth. Neither was tested.
- `zone-killed` and every stutter case passed. `stutter-lasts` had all 14,983 queries in time where promised.
- The library ended 2,092 queries in played faults and none in stalls. 428 were `unavailable`.
- Every edge is a stock client without an answer in time from a gateway that was frozen or cut off from it. They are in 12 cases.

## Tests that were changed

These verdicts are from reading the tests at `cd9f889`.

| change | verdict |
| --- | --- |
| The audit's balancer drops a gateway that has answered no probe for 2 s | Easier, and justified. It applies only while no gateway is ready, and no product can answer from a dead process |
| The judge allows for TCP's backoff | **Looser** than promise 1, which asks for a fault while the query was open. TCP does stay silent that long, and second responses aren't excused. But the self-test plants no local outcome just past the allowance. With the 1 s to redial, it leaves `1.unavailable` almost unjudged in the 1.5 s after a blip of all dispatchers or registrars |
| `model-slow` reads its first rating later, and its server is a tenth quicker | **Looser.** The rating is read after the short slowdown, so `cured` can't see one that this left low. The last 10 s, at 80% of the first rating, still need the machines back. Reading it after a calm spell, before either slowdown, would lose nothing |
| `TestNoFaultExcusesTheseMisses` | Stricter. It has fewer rows, but the judge no longer looks at faults when it grades a second response |
| `TestAStallDoesNotMultiplyTheCalls` | The ratio to the variant without a limit went from 4 to 3 to 2, and the most calls from about 1,419 to 1,000. Justified: that variant improved, and the default is held to fewer calls |
| `TestAFirstSpellIsOverWithinASecond` | As strict. One bad review must now cut nothing, by design, and longer spells have the same limits |
| `TestOnlyDelaysThatRecurWidenAClientsMargin` | **Looser.** Its delay fell from 8 to 3 ms. Twice that is the cap, so any larger factor passes too. It takes the cap from the product's own constant |
| `TestAMachinesAllowanceFollowsMostResultsAndNotOne` | **Looser.** Its recurring trip fell from 9 to 6 ms, as the product no longer allows for 9 in full. A stall may still earn 21 ms where the cap gives 8.5, so the old cap would pass |
| `TestEjectionsDoubleToTheCapAndResetAfterCalm` | Looser as the rule is: a length is 1 to 1.5 times the nominal one, and calm takes off one level at a time. It tries far more rules, but no longer pins a host's 5 and 160 s |

## After the last change

The same command ran once more at `0ef4af1`, after short deadlines had got their allowance back (`8f8e90d`). The product's author started this run.
**It failed: 89 violations, all in `bench-two-deadlines`, with nothing void and 5,479 edges. No ID had a second response, no score was wrong, and promises 3 and 4 held.**

- The case went from 97.95 to 99.51% in time, and one window still had 98.91%. The hypervisor withheld 2.6 cores, against 4.7 before, so the gain isn't shown to be the change's.
- The library ended 88 queries of one dispatcher within about 50 ms, while the witness saw no stall. It can't see one that hits a single core.
- The late answers in `blips` didn't recur, though nothing was done about them. The three before had each come at a run's first blip.
