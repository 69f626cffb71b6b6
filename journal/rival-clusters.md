# No second cluster while anyone in reach knows better

## The problem

Controllers with disks from before a growth are a majority by those disks, and an empty one with `--new-cluster` is its own. An independent tester had both lead beside the real cluster, which reached them throughout, in 11 of 11 runs. They acknowledged cuts that were lost. The [check with the registrars](old-members.md) didn't stop them there.

## The rules

1. **Ask first.** A voter that founds, or whose majority has restarted and had no leader since, waits 2 s to be dialed. It also hears from each address in its flags that its log has never listed. A founder asks its registrars too, and founds nothing while one has a leader. A second tester showed the need for that (`TestNoClusterIsFoundedWhileItsRegistrarsHaveALeader`).
2. **A log without a committed roster never wins.** It isn't copied, whatever its term. A peer that hasn't heard of the roster is neither followed nor voted for.
3. **Yield later.** A member that hears of a committed roster which its log lacks recovers again, unless it is sure to be only behind. One that another cluster's leader dials as a member stops.

## Telling a fork from a lag

| option | why not |
| --- | --- |
| By the commit index, as before | A second cluster outgrows it, and then ignores the real roster |
| Always recover again | A member that was cut off during a change would wait for every voter. If the leader had died meanwhile, nobody could lead |
| By terms | Both sides count up from the same one |
| A roster names each member's process | One that never restarted can be drawn into a fork by two that did |
| **By the epoch** | A log forks only where a majority restarted, and the next command begins an epoch. So each roster names its own |

Rosters stay ordered by their index. A count of changes would differ only if an operator had changed the members of both clusters, and then neither is the right one.

## What it costs

| case | before | now |
| --- | --- | --- |
| A failover, or a minority's restart | | the same |
| From a founding to version 1, in virtual time | 0.27 s | 2.27 s |
| A majority's restart beside running registrars | under 0.2 s | under 2.2 s |
| A power cut | 2.2 s | the same, since the waits overlap |
| A majority's restart, with flags that name a controller which was never added and doesn't run | no wait | that controller waits, and says what to do |

## Wrong guesses

- The wait for the flags was first meant for any recovery that no leader vouches for. Then the second controller of a growth from one to three, with the final list, would hang at its first restart.
- With the wait, two controllers often join before the third. That one then no longer learnt how long the log had lain on their disks, and took old edits for new ones. A member that has joined now says so too.
- A command gave up 3 s after its own start once restarted controllers answered, which was now within their wait. It counts from their return (`TestACommandAlsoWaitsForTheRecoveryThatFollowsARestart`).

## What is left

Old disks that reach nobody who knows better do lead, and what they acknowledge is lost when they yield. Until then they hear just what they would hear after a power cut, which must need no operator. A stray founding likewise looks like a first start.
