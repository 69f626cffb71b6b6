# Where one response is not kept

An independent review named six cases that [the long memory](half-an-hour-of-ids.md) leaves. A second reviewer checked these arguments. Cases 1 and 5 have no fix. Cases 2, 3, 4 and 6 have since been narrowed. A *loss* is a majority of registrars without its memory, and K is 30 minutes.

## 1. An undated copy comes on a new connection after K

It is byte for byte a new request. Answering new requests and refusing this one takes a memory of every ID ever answered, which grows without bound, at 96 bits each or a rate of false duplicates. Any finite memory only moves K.

**Tried.** A table with little load keeps its keys for 90 minutes. Refusing undated IDs would close the case, and shut out every stock caller that the promises serve. Test: `TestKnownIssueAnUndatedCopyOutlastsTheRegistrarsMemory`.

## 2. The same copy comes over 3 s after a loss

If every node that knew the ID has lost it, two histories look the same to all that remain: one with a first answer, and one without. In the second, promise 2 wants an answer 10 s after the fault.

**Tried, and kept.** Not every loss takes every copy of a key. Two blank registrars outvoted the third until they had copied it, which now takes minutes. So until then they win nothing without the survivor's grant (`TestAMajorityThatHasLostItsMemoryHeedsTheSurvivor`). What is left needs a survivor that missed the key, or can't be reached, or no survivor.

**Built.** [Keys on disk](keys-on-disk.md) cover the restarts that keep their disks. What is left needs the disks to be lost too, or the power within a second of the grant. Test: `TestKnownIssueACopyBehindAnAnswerOutlastsALongOutageOfTheRegistrars`.

## 3. An answer waits in a stopped host, past K or through a loss

A kernel sends what it has been given without asking, and a stock client takes it. The copy is truly new by its date. To refuse it, the cluster must either remember the key, which is cases 1 and 2, or refuse all IDs until every silent gateway is heard again. A host that has lost power is never heard again, so that breaks promise 2 for good. A Go client's host that stops between its last check and its return is the same: there is always a last check.

**Tried.** The survivor's rule helps here too. A short `TCP_USER_TIMEOUT` doesn't: each byte that a slow reader takes starts it again, a suspended kernel runs no timer, and the reset makes the library resend, which is case 2.

**Built.** Keys on disk cover the played case, in which the registrars only restart. A loss of the disks now waits for the operator's word (`TestAStoppedGatewaysIDIsNotWonAfterALossOfEveryDisk`).

The kernel already drops an answer that makes no progress. So one that outlasts K needs a suspended host, or a reader that takes a little every minute for half an hour. Linux has no deadline for a socket's bytes. Two ways to bound the slow reader weren't built:

- A POSIX timer can kill a process that has been stopped for 25 minutes. That resets its other connections too, whose queued copies then pass for new.
- The gateway can keep an answer's last byte until the reader's window has room for it. That takes a system call for each answer, and there is no event for a window that opens.

## 4. A replaced registrar serves on behind a total partition

Old A and B, with a dispatcher, see what they would if C and the controllers had died. They must serve, by promise 3. New A and C see what they would if B had died and A had restarted. They must serve, by promise 2. No message crosses.

**Tried.** Everything short of a total partition among the registrars ends it: one call from the new run or from C to B, or an answer from C to the old run. Making acceptance a lease everywhere doesn't help, since old A and B renew each other's. Making new A wait for B would close it, and stop all IDs whenever one registrar restarts while another is down. If a whole majority is replaced, only its own fresh dials can tell it, one a second. That leaves an overlap of a few seconds, or any length while its hosts resolve the old names. Test: `TestKnownIssueAReplacedMajorityServesOnBehindATotalPartition`.

**Built.** That argument held only because a registrar stored nothing. [An identity](keys-on-disk.md) now tells a restart from a replacement, and only a process without one waits for both peers. A whole majority that is replaced while it runs is case 5. A [move](bugs/move-beside-a-replacement-made-two-majorities.md) and a [copied folder](bugs/shared-or-copied-registrar-folder.md) no longer make one.

Two ways would close a replaced majority, and each gives up a promise in a far commoner case:

- **A lease that the cut-off side loses.** It must come from the third registrar or the controllers. A cluster with one registrar dead and no leader would then stop, against promise 3.
- **New identities wait for the operator.** Two containers without volumes that restart together would then stay out of service. And if all three are replaced, no registrar is left that knows of the old ones.

**Built.** New identities [wait for the old ones' dispatchers](bugs/replaced-majority-served-beside-the-old.md), and for the operator only if one of those is missing. So does [a snapshot on another host](bugs/snapshot-of-a-running-registrar.md), and so do [a restore's registrars](bugs/restore-took-a-firewall-for-a-stop.md). What is left needs a dispatcher that nothing on the new side knows to be missing, or a clone of a whole host.

## 5. A false word that nodes have stopped, or two clusters

Silence can't be told from death, so recovering from a dead majority needs someone's word. If it is false, this is case 4 with the operator in place of the name server. Where the two sides do share a registrar, it passes the later lineup on, or stays with its own cluster.

## 6. A caller keeps our limits full for good

Its queue is on its own host, where a request's age leaves no trace. If we serve it, the queue may hold a copy older than K, which is case 1 under our own back-pressure. So it gets `unavailable` after 5 minutes, or 65 with little load. A date on its requests ends that.

**Built.** [Our limits rise](bugs/a-caller-at-our-limits-was-unavailable.md) up to 16 times, which drains a bounded queue and so proves its age. The argument holds for a longer one, and for a stream whose sender writes as fast as it is let.

## Outages that one response costs

| case | why serving sooner could give a second response |
| --- | --- |
| One of three is dead, and another has lost its folder | A key that was won at those two, while the third was cut off, is nowhere in reach. A proof that the old process is dead doesn't help, though its host's boot and its bound port would give one |
| One is dead, and another reads a large folder | The same key is only in that folder. To vote at once, the folder would have to be a table that is searched in place, or each registrar would have to copy its peers all the time. Neither was built. Sizing the table beforehand would save only the 28% of the reading that sweeps take |
| A majority restarts after a long outage | It may have run meanwhile behind a partition, and come back with the earlier disks. So it waits out the 6 s |
| A majority restarts with no leader and half of the dispatchers | Its folders may be from before a handover. The half that is left may have slept through that, while the other half serves with the next registrars |

## The client's own outcomes

- **A stall as it gives up.** Whenever the client plans to end a query, a stall from then until two deadlines makes it late. It could plan for 1.65 deadlines at the soonest, since a refusal at 1.125 must outlast a dispatcher's stall of half a deadline. That only moves the bound from a fifth of a deadline to a third.
- **A very short deadline.** A response needs four hops, by way of the registrars. With hops of 0.5 ms, all of 50 queries got one at a deadline of 2 ms, 2 at 1.5 ms, and none at 1 ms, where the hops alone take both deadlines.
- **One late reply ends the others on its connection.** Two fixes were designed and dropped. The answer to a ping could prove that the late reply will never be sent. But a dispatcher that answers pings has refused the query long before, so that spares nothing in a real stall. Or the others could be sent again under the same attempt. But then two dispatchers may each write a prediction for one ID.

## The cases that had never been played

| case | now | test |
| --- | --- | --- |
| A wrong wall clock, wakings too short for a turn, a Go client's host that stops as it hands over | To the registrars each is a holder that falls silent and a copy that looks new. One response for K, and cases 1 to 3 beyond | `TestACopyThatPassesForNewIsADuplicateForAllOfKeep` |
| Holds of over 20 minutes | One response, for any length that a date or a connection shows | `TestACopyWhoseAgeIsSeenNeverWinsPastTheMemoryOrAfterALoss`, `TestAnAnswerOnItsWayIsHeldForHoweverLongThatTakes` |
| An untrue `members forget` | Case 5: both sides win the ID | `TestKnownIssueAnUntrueForgetGivesNoSecondResponse` |
| [Two double predictions that were never traced](bugs/answers-on-their-way.md) | The record is gone. Both causes that were proposed are waits of seconds, far within K | `TestBusyRegistrarsCoverEveryWaitInARow` |

The first two rows were then played once on real processes, for 27 minutes, with every registrar killed twice. One gateway was stopped with an answer on its way, another woke for an instant now and then, and a Go client was stopped with open queries. Copies then came with a new date, as from a wrong clock. All 453 were duplicates. Neither gateway's answer had survived so long. No host's own clock was changed.

In that run the woken client ended its next 449 queries `unavailable`, though one dispatcher ran. That has been [fixed](bugs/woken-client-ended-its-queries.md). In two earlier tries a client's process failed without a message, so they gave no verdict.

## A later reading

An independent reader judged the arguments on folders, moves and outages, and played none. Two were choices, and not bounds, so each has been tried.

- New identities could wait for the operator, as a move does. They now do while a dispatcher is missing, which closes the case of two replaced registrars of three.
- If a handover needed over half of the dispatchers, exactly half could serve with no leader. **Tried, and dropped.** Two changed comparisons made the known issue's test pass. But with one of two dispatchers cut off, no change of members then ended in 230 s, and three tests failed. By reasoning it is also unsafe after an upgrade: release 0.5.0 ended its handovers with exactly half, so the other half could revive the old registrars.

## Since then

Waiting for the old registrars' dispatchers was broken in three ways, and [new identities now wait for the operator](registrar-identities.md). That closes case 4, but for a clone. Case 3 is closed past K by [keeping a silent gateway's IDs](silent-gateways.md), and stays through a loss.

[A gateway's and a proxy's IDs now stay until there is proof](silent-gateways.md#trails-that-end-only-on-proof), through resets, stopped dispatchers and losses of power. So what is left of case 3 takes an untrue word, or old folders that look like the latest.

## Refusing undated IDs after a loss

A review said that case 2 has a fix: refuse undated IDs until the memory has grown back. **Tried, and dropped.** [The patch](refusing-undated-ids.patch) refuses them whenever no majority is deep. On real processes, two registrars were then restarted on full disks, and 0 of 5,003 undated queries were answered from 15 to 40 s later, against all of them without it. With one restarted beside a dead one it was 0 of 5,004. A tester had reported just that outage as a bug, and it would last 30 minutes.

No rule can do better. Take a loss that costs the majority an ID, and an undated request on a new connection 10 s later. In one history it is a copy of the lost ID, and in the other it is new. Every node sees the same in both. Promise 2 demands an answer in the second, and promise 1 exempts the first, beyond 3 s. So any refusal breaks a promise in order to exceed another. After a loss of power it wouldn't even be complete, since folders that have lost their last second look deep unless a witness has outlived them.

A sync before each answer would make a loss of power no loss. It puts two disks' stalls into every query, and does nothing for a disk that is full or lost. A timed ID or a date closes the case at no cost.
