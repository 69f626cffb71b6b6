# Moving from one pool to the next

All figures are from the simulator, under `pack`, on the reference catalog at scale 0.02, one seed each.

## The problem

A reclaim, a dead machine, a new demand and a new price all leave the pool different from the one that is wanted. Old and new
both cost money while they overlap, and a warned box keeps its place in the quota, which the reference pool has filled.

There is one mechanism for all of them. The leader sums the pool up as counts by type, asks the planner for a target, rents what
fits, and drops what is spare once the target is serving. No plan in progress is saved: a new leader asks again, and carries on.

## Should a warned box serve to the end?

| `reclaim.yaml` | in time | billed |
| --- | --- | --- |
| It serves until the cloud takes it | 99.999% | $1.942 |
| **It is drained once its replacements are up** | 99.999% | $1.892 |

The replacements are dear boxes, because the quota is full. Draining early frees the quota, so cheap boxes are rented again and
the dear ones go 80 s sooner. Where the demand can't be met without the warned boxes, they do serve to the end.

## No money for the overlap

The pool spends its whole budget, the load is 90% of its rating, and half of the small boxes get two minutes' notice.

| | lowest rating, of 5,899 | in time | billed |
| --- | --- | --- | --- |
| Replace them all when the notice ends | 4,888 | 99.196% | $0.600 |
| **In waves, as many as there are boot times in the notice, and one at its end** | 5,500 | 100.000% | $0.600 |

Every replaced box loses one boot time either way. Waves only spread that out, so the dip is a third as deep.

My first rule for a wave's size ignored money that was free but too little to rent anything. Nine small boxes pay for just
under one accelerator, so a second whole wave went at once, and the rating fell to 5,340 of 5,980. It now falls to 5,554.

## Short notices

With 39 s, only the small box boots in time, and its quota is full. The mid boxes came 4 s after the rating had fallen. With 5 s
and with none, the leader waits for the quota and rents small boxes, and the rating is down for 30 to 33 s. It falls 3 s before the
boxes go, if there is that much notice. No promise was broken in any of the three.

## Whom to believe about a machine

A machine counts while some dispatcher claims it, and for 2 s after, which covers a move. It is given up after 8 s,
because a shorter freeze costs less than a boot. The hard case is a silent dispatcher, which may be dead, or serving and only
cut off from the controllers. [lost-zones.md](lost-zones.md) says how the leader tells which.

## What I had wrong

- **Planning inside the round.** A plan for a new shape of cell is rehearsed, which takes up to seconds, and a rating that had to
  fall would have waited behind it. I moved it to the background, and that was not enough. The simulator charges 1 ms for a plan,
  and on real processes under `kairos-guarded` the replacement for an 11 s notice was ordered after 7.5 s. Now a round waits
  400 ms, and then rents a stopgap and saves a provisional rating, both from the pool's limit and the last known efficiency.
- **Asking the planner again after every move.** It favours what is held, and its ratings have some noise. At 09:57 of the
  simulated day it wanted one accelerator more than we had, and then one fewer: 20,000 versions in three minutes. A target now
  stands until something other than our own moves changes.
- **A leader with a majority is a working leader.** Cut off from the cloud alone, it never heard a 60 s notice, and cut off from the
  dispatchers, it missed the death of a fifth of the pool. The checker found it over-rated both times. It now steps aside, and the
  same run has no violation.
- **A round that visits only changed machines is cheap.** With 12,000 machines an idle round took 300 µs, against 19 µs with 120,
  because maps that had held the whole booting pool never shrink. Replaced when empty, both take 3 to 5 µs (`BenchmarkIdleRound`).
