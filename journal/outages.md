# Launches that never come up, and launches that are rationed

## A zone that goes dark

A cloud may go on accepting launches in a zone that is lost. The planner levels the zones, so it saw an empty zone and put every replacement there. Each was given up after its boot and a minute, and rented there again. A small pool fared worse: traffic has a price, so all of it lay in the zone of its one cell, and nothing was answered.

**Invariant: no plan counts on a launch that the leader has reason to think won't come up.** `plan.Outages` holds the reasons, and the leader treats an avoided type as one that the cloud has refused. So stand-ins, the quota and the budget need nothing new. It costs three small maps, and a pass over the catalog in each round.

| sign | what is avoided | until |
| --- | --- | --- |
| a launch never came up, and none of its type has since it was launched | the type | one of the type comes up |
| the same, and none in its zone has come up since | the zone | one in the zone comes up |
| a machine died with no notice, and none in its zone answers | the zone | one in the zone answers |

A sign counts for five minutes. A rule is dropped if it would leave nothing to rent. One machine in each zone probes, on money that the target leaves, and goes first if the target needs that money. A probe that fails renews the sign.

Counting only the launches that never come up was the first idea, and arithmetic ruled it out: the first replacements would still be lost, for a boot and 60 s, and the demand is owed again after a boot and 20 s. So deaths count too. The price is that a zone's only machine, if it dies alone, is replaced in another zone, and a probe is paid for for one boot.

| change, by itself | before | after |
| --- | --- | --- |
| avoid a zone whose machines died: a third of a pool, 30 s boots | the demand is unmet for good | met within 50 s, with one probe at a time for 12 minutes |
| avoid what never came up: a type, a zone, or a type in all zones | unmet after 150 s, in all four cases | met |
| a zone without a cell is like the others, unless all dispatchers share a zone | pools of 4 and 12 lie in one zone, and one of 63 in two | all lie in three |
| keep a dry family's machines in the other zones | 4 of 237 healthy spot machines are released, and 1 of 12 | none is |

| `sim dark-zone`, seed 1, all changes together | before | after |
| --- | --- | --- |
| scale 0.05: in time, and the worst 10 s | 87.0%, 68% | 96.1%, 75% |
| scale 0.05: a billion answers, for machines and all in | $545, $1,030 | $520, $1,037 |
| scale 0.01: in time | 97.5% | 96.0% |
| scale 0.01: a billion answers, for machines and all in | $577, $1,020 | $547, $1,349 |

Spreading has a price, which scale 0.01 shows. That pool used to start wholly in zone a, so losing zone b cost it nothing, where losing zone a would have cost it everything. Now two thirds of a one-cell pool's batches cross, with 32 features each. Both builds break only `2.shorten-first`. `sim peak --scale 0.01` has the same pool and bill as before.

The dry pool's fault didn't show on a catalog with two types whose sizes divide evenly. It needs a mix, in which the planner trades a few small machines for one large one. The plan is now made again with those machines kept, and that one is taken if it is insured as well and at most 3% dearer.

## The ration and the first pool

`real-cloud` broke promise 2 from 510 s on. The guess was that scarce launches went to the smallest machines. A trace of each choice showed otherwise: after the last reclaim, nearly every token went to the largest type that boots in time. The fault was ten minutes earlier.

A cloud may exempt the first pool from its rate limit. But once that pool was queued, the leader subtracted it from the bucket, saw a backlog, and planned again with large machines: at scale 0.02, 30 machines in place of 76. Waiting for the count of the cloud made that certain. The dear pool left no money for replacements. Its first wave of swaps also spent tokens just before time 0, which the checker takes for the exempt pool's. So the checker's bucket stayed fuller than the cloud's, and it excused nothing.

Now nothing is rationed until a pool serves or the cloud has throttled a launch.

| `sim real-cloud`, seed 1 | before | after |
| --- | --- | --- |
| scale 0.02 | 83.1% in time, 10 violations, $566 a billion | 91.6% in time, none, $551 |
| scale 0.1 | about 86%, and promise 2 broken | 92.2%, none, $549 |

## What is left

- The signs aren't saved. A new leader that didn't see the deaths goes by the zone's silent dispatchers, so it may launch once more into a dark zone that has none.
- A zone that returns gets only new machines. Nothing that runs is swapped to level the zones.
- Zones with different prices aren't alike, so the cheapest may still take a whole type.
- A plan that the budget leaves short isn't rationed, and may spend the last tokens on small machines.
- The checker should count the tokens that are spent between the first pool and time 0.

## Machines that boot as their zone is lost

A zone that was lost for a second killed 53 machines that were booting. The leader would have waited until a minute past their boot, but its own zone was lost first. Its successor knew nothing of the outage, counted on them, and met a fixed demand late.
A machine whose zone has lost all its healthy ones since its launch now gets 10 s past its boot. That cures the schedule. A leader that takes over sooner than that still counts on such machines.
