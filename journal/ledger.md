# Rent on proof, and restore by the operator's latest words

## The problem

At `970dbd39` the saved configuration had seven markers of recovery, and five gates guarded a launch. Most of them existed to skip one wait: the five minutes
that EC2 may take to list an instance. A new cluster raced for a shared client token, dispatchers vouched that no launch had been lost, and new dispatchers had to be
introduced before they could vouch. Each was a guess, and each had a known issue. A restore mixed the backup's machines and requests with what the cloud listed, and four
more known issues came from that. Cuts and revocations were kept by working out which history descended from which, and one more came from that.

## The invariants

| invariant | where it is enforced | what it costs |
| --- | --- | --- |
| **An epoch rents nothing until it has counted the cloud.** The proof is a number, `CountedEpoch`, which must equal the epoch. So whatever begins an epoch ends the proof, and no code has to remember to | `ledger.CheckRequests`, in the state machine | One lag without renting after a founding, a restore or a majority's restart: 5 minutes on EC2, 80 s in `real-cloud`, one listing on a plain cloud. Any restart of a lone controller is one. One more version for each epoch, and one small command every 5 s of the wait |
| **A restored version has no machines and no requests.** The listings rebuild the pool | `renumber`, `rebuild.go` | A machine that isn't listed yet serves outside the rating, for up to one lag. If the cloud doesn't answer, the rating falls to 0 after 5 s, though the machines serve. The backup's open requests are forgotten, so like those of the lost versions they are counted only once they are listed |
| **Limits only move forward.** The state keeps the operator's latest word on the budget and on each tenant, and a restore merges those of every witness | package `limits` | About 70 bytes for each tenant that has ever existed, and up to 8 KB of void tokens, in each snapshot to a dispatcher |

The wait assumes that the cloud lists a launch within its lag. That is the one bound that the budget rests on, and only at the start of an epoch.

## Shortcuts for the wait

| option | verdict |
| --- | --- |
| The first launch takes a client token that all clusters with the tag share (`claim.go` at `970dbd39`) | No proof. EC2 doesn't say how long it keeps a token, and `c2b517d` never took it. A free token then looks like a first start |
| A shared token for each hour, of which a new cluster takes the last two | Not built. It needs the same unstated memory, clocks that agree, and launches that only take tokens |
| Dispatchers vouch that they heard every version (`witness.go` at `970dbd39`) | It held, at the price of a wait of up to 90 s before any launch while no dispatcher was in reach, and a list of newcomers. Deleted, which also closed the known issue of a dispatcher that replaces all others |
| The tag holds the cluster's random name: `--ec2-cluster shop-{id}` | A proof, since nothing can have had that tag. Kept. It is not the default, because a cluster that is founded anew then can't see what the lost one left. An independent test founded one by mistake and then restored the old one, whose listings missed the other's machines for good. Listings now cover the tags of the clusters that a restore inherits |

A test against an emulator founds a cluster under a fixed tag, and can't wait 5 minutes. Nothing that EC2 answers tells that from the dangerous case, so there is a flag, `--ec2-list-lag`, and no guess.

Without the claim, a first pool's requests go out together, and all of them get the simulated cloud's free first launches. `sim real-cloud --scale 0.02` has 83% in time over four seeds, against 79 to 80% at `970dbd39`.
It now breaks promise 2 from 510 s, as both builds do at scale 0.1, where launches are scarce. `970dbd39` answers fewer queries in that window, and the checker excuses it.

## The restored pool

We first thought of keeping the backup's machines until the count, and then dropping those that no listing had shown. But their money would still have been evicted and counted in the meantime, which is two of
the four known issues. Dropping them at once deleted the code that settled a backup's requests, freed their names and ranked unlisted machines for eviction.

Three things had to be added.

- **A leader doesn't plan until it has a listing and has heard the dispatchers,** for 5 s at most. Otherwise it would save a rating of 0 for the empty pool.
- **A machine of a type that the backup lacks needs a profile.** Every witness has the catalog, so the restore takes the missing types from them, as retiring ones. The usual swap then replaces their machines. A dispatcher's join grows by the catalog's types.
- **A cut that was pending in the backup stays pending until the count.** So does one that is made meanwhile. The first build called both met, since an empty pool fits any budget. The rig's check of every version caught that, the second only with more seeds.

An instance without a name is held until the count, since tags lag too. At `970dbd39` the backup's open request would have named it. Now it is released and replaced.

Random schedules of restores, restarts and old disks on a lagging cloud also found an older fault. A restore on a clock that was behind went above a version that only the cloud knew, by the roll call's own skip,
and didn't note that it had given that version up. The controllers then halted once the pool was rebuilt. The restoration now always says so.

An independent check found that the proof alone wasn't enough. Orphans were only in a leader's memory, so its successor, if it couldn't list, rented with their money: $1.50 on a budget of $0.80.
The version now says whether there are any, and a leader skips its first listing only if there are none. Holding the proof back instead would let one instance that won't end stop all renting.
It also found that a proof means nothing under another tag, so the tag is saved, and that a later version's machines were released while they rejoined their dispatchers.

## Limits

The old code asked of each cut whether the source's history had it, and remembered the budgets that had lapsed, the tokens that were valid, and since when its list of void ones was whole.

| option | verdict |
| --- | --- |
| A set of void tokens, and every token that a restore gives up is void | Simplest, but restoring Monday's backup by mistake and then Tuesday's would void Tuesday's good tokens. Three tests forbid that |
| A set of void tokens alone | It misses the known issue: the tenant's new token replaces none in the restored state. It also grows with every rotation |
| The latest word for each tenant, by epoch and version, and a short set of void tokens beside it | Chosen. Any later word on a tenant voids its earlier tokens, however many there were. The set covers a clock that was behind at a restore that no witness heard |

The same check found that any edit of a tenant since the restore, even of its weight, overruled a late witness's revocation. Now only a word on its access does.

Merging is commutative and idempotent, and a property test checks that. One result changed: an old folder's cut no longer holds if another witness knows that the operator has lifted it.

Formats 2 to 5 already saved the version in which each setting was last set, so `oldformat` reads exact words from them. Two things are lost. Format 5 kept the tokens that its own restores voided without their tenants,
so an earlier backup brings such a tenant back, without a token. And if a restore by `970dbd39` inferred a revocation from a folder of format 4, and never saw that token, only that folder still knows of it.

## What stayed

Telling a lost cluster from one that came later under the same tag is still an inference, from when each was first seen. Counting every instance under the tag would be an invariant,
but a second cluster with a larger budget could then make the first evict its pool. A tag with `{id}` avoids the question.

## Size

`controller` had 11,122 lines without tests at `970dbd39`. With `ledger`, `limits` and `oldformat` it has about as many, of which about 300 came from other work meanwhile. We had expected 900 fewer.
About 1,100 lines of special cases went, but the interface between the packages takes about 250, and reading the old formats and keeping unknown types about 250.
The gain is in what can reach what: `ledger` sees 13 methods of the leader, where the account saw all of it.
