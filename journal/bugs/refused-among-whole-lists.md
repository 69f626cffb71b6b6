# Shared models were refused while their rivals' lists stayed whole

**Seen.** On separate hosts, `market-short --scale 0.01` refused 2 to 3% of its queries while a zone was away. `sim` did the same with no delay. Eight of the 100 models had most of those refusals. One had 18% refused and only 8% cut short.

**Cause.** Of 1,744 refusals, 1,724 came from a small version's plan, and mostly where it had one machine in the cell and no queue of its own. The plan allows for 1.6 times the rivals' work that waits. The rivals' cuts hold that work at half of a deadline, so the plan found no time for a list of any length.

**Fix.** A query that can give up no more is planned with the work that really waits, if its version has lists that can be cut.

| `market-short`, in `sim`: before; after | refused | late or expired | short | answered in the worst 10 s |
| --- | --- | --- | --- | --- |
| scale 0.01, a zone lost, seed 11 | 870; 151 | 155; 281 | 9,900; 10,800 | 98.0; 99.2% |
| seed 12 | 708; 103 | 173; 273 | 9,800; 10,700 | 98.3; 99.3% |
| scale 0.03, seed 13 | 132; 8 | 48; 52 | 56,900; 57,300 | 99.94; 99.99% |
| scale 0.02, a surge to 2.3 times the load, seed 14 | 176; 6 | 13; 41 | 85,300; 86,000 | 99.86; 99.96% |

None of the four breaks `2.shorten-first` now. The rule was chosen on seed 1 at scale 0.02, where it took the refusals from 615 to 28. Less caution still saved 6 more. Dropping the allowance for lists of every length, but not for borrowers, left 266, and made 340 late in place of 132.

**Test.** `TestSharedModelsThatLoseAZoneAreShortenedAndNotRefused`.

## The first attempt

We then blamed stale queues, on machines that are overloaded though each of their versions is within its share. [The best fix for that](refused-among-whole-lists.patch) costs too much. In it, a version that is refused twice within a second, without having borrowed, is marked for 5 s, with every rival on its machines. Their lists are cut in proportion as the crowding goes from 0.15 to 0.45. Borrowed work doesn't count towards that, and a favoured tenant isn't cut, so a flood still shortens only its own lists.

These are runs of `sim market-short --scale 0.01 --duration 45s`, with seeds from 1. *Calm* is the misses of about 57,000 queries before the loss.

| whose lists are cut by the crowding | answered in the worst 10 s | scored | calm |
| --- | --- | --- | --- |
| nobody's, as before | 98.0, 98.1% | 92.0, 92.3% | 81, 59 |
| everyone's, always | 99.8% | 93.7% | 269 |
| the same, from a crowding of 0.3 | 99.2% | 91.8% | 125 |
| those that borrow | 98.0% | 92.0% | 81 |
| a version that was refused, from 0.1 | 99.4, 99.3% | 93.2, 91.4% | 190, 80 |
| that, only after a second refusal | 98.9, 99.0% | 91.5, 92.0% | 89, 59 |
| a version that was refused, and its rivals | 99.8, 99.4% | 93.7, 92.2% | 119, 59 |
| that, without borrowed work or favoured tenants | 99.7, 99.4, 99.3, 99.4% | 93.6, 91.9, 92.1, 90.6% | 119, 59, 71, 109 |
| a version that was refused twice, and its rivals, from 0.15 | 99.4, 99.5% | 91.6, 92.0% | 73, 59 |

Cutting always was best in the loss, but it tripled the misses in calm, and would let a flood shorten its rivals. Letting a cut query wait in a staler queue gained nothing.
Unless a row says otherwise, the cuts begin at a crowding of 0.2.

The patch is the last row, with the exceptions of the row above, and one more. We first chose that row above, and it failed two tests on `mild-flood`. A flooded version's own queue counted as crowding, so one that has just borrowed is now left to the fair queue. A single chance refusal then still cut a calm rival to 98.97%, which the second refusal cures.

Most of these runs still break `2.shorten-first` or `2.model` for some quiet model. The patch itself has 99.1, 99.2, 99.2 and 99.1%.

**Why it wasn't kept.** Runs of 45 s hid its price, which a whole run on separate hosts showed. Refusals halved there, but short answers doubled, and went on after the zone was back. `sim` for 140 s, with 1 ms more on each hop, agrees:

| | without | with |
| --- | --- | --- |
| answered in the worst 10 s | 97.6% | 99.1% |
| in time and in full | 92.8% | 87.3% |
| $ a billion, all-in | 1,320 | 1,442 |
| short answers a second, once the replacements serve | 16 to 49 | 104 to 264 |

While a strain lasts, any one refusal renews it, so on a full pool it seldom ends.
