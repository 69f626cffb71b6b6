# A shared pool that catches up with a surge

## The problem

`sim market --scale 0.1` broke promise 2 with seeds 302 and 303. The windows ran from about 475 s to 560 s, so both ends of the surge were suspected. A count for each second showed no miss at its start. All came in the few seconds after the rating had passed the load again.

The figures here are from `market` with no lost zone and the surge at 20 s, at scale 0.1, one run each. That takes a quarter of the time, and is harsher: seed 302 had 93.8% in time, and seed 303 had 97.7% for one model.

**Invariant: a rating passes the load only once the machines carry it.** It is kept by margins, and isn't proved.

## Four causes

| cause | how it showed | the change |
| --- | --- | --- |
| The forecast leapt from 41,000 to 89,000, so a third of the pool booted at once. A rating must be 80% of the limit 10 s later | The rating was 52,200, the usable load 51,400, and a tenth of 50,000 queries a second were short | A trend raises a shared pool's demand by 1% a second beyond what the load needs |
| A dispatcher held each version to its share of the machines' unslowed time, times a rating that had been lowered for loading. A version that was only on old machines thus paid for the loads twice | Large models were cut by 20 to 40% in cells that were 96% busy, for 15 s | A version may use `CarriedPart` of its present weight |
| The rating ignored up to 5% of unready capacity, and counted on all that a half-loaded machine might do | It was 98% of the usable load, and one model had 37% short | That allowance is not for a growing pool, and a new machine counts for a tenth less until its first order is loaded |
| A version was rated for 0.9 of its capacity while its rivals were overloaded | Models at 0.97 of their ratings had up to 16% short | Capacity beyond its share of the usable load counts for 0.75 |

| build | the pool's worst 10 s within the rating, seeds 302 and 303 | a model under 99% |
| --- | --- | --- |
| before | 93.8%, 99.8% | both |
| pacing alone | 95.6%, 98.7% | 303 |
| all, but for the tenth | 99.7%, 99.4% | neither |

The dispatcher's rule was measured by itself in a simpler form, on a quicker surge. From 20 to 30 s after the boot it took the short answers from about 1,400 a second to 125. The two rules for ratings weren't measured apart.

The whole run with seed 302 then kept every promise, and scored 94.1% where it had scored 94.2%. Its bill peaked at $94 an hour, and not $110.

A random schedule showed a fifth fault. A zone got a version's queries only once its group was safe, which a zone of 11 small machines never is. A fifth of that pool stood idle while the rest refused. A zone is now passed over only while loads are under way there.

## What it costs

- A steep trend that goes on gets its machines later: the demand can be half again as high after a boot of 40 s, and no more.
- Ratings are cautious for 20 to 30 s after a large wave of machines. The models' ratings then add up to about 7% less than a load that is answered in full, so promise 2 covers them that much later.

## What lost, or is left out

| design | result |
| --- | --- |
| A version prefers the machines that its rivals don't wait for. I had guessed that quick models crowded the old machines while new ones idled | New machines went from 74% busy to 77%, and as many answers were short. They lack the models, not the turn. `catching-up-idle-machines.patch` has three forms of it |
| A growing pool's rating rises only 2 s after its capacity | It cures shared schedule 15, where a model has 98.7%. Nine variants with 16 to 25 models, surges and lost zones kept every promise with it. It hasn't been played at scale 1, so it is only in `catching-up-settling.patch` |
| A model that has clearly lost share gives its part up at once | After a swap of the busiest model, the old part lingers for minutes and keeps machines idle. This took the pool's misses after the swap from 15% to about 2%, but the run still broke the promise. `many-models --scale 0.1` cost 0.2% more in one run, and scale 1 has under 0.4% to spare. It has since been adopted, for the sake of the other models' ratings |

## What is still open

A model of 8 GB that grows tenfold in 45 s outruns its copies, which take 18 s to load. It had 94% in time for 10 s. Where it took a third of the load over, another model had 66%.

Shared schedules 15 and 22 kept promise 2 before these changes, and now break it, so 9 of the first 50 do where 7 did. Both keep it with the last two patches above.
