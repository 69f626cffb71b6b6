# When a replaced registrar may vote

## The problem

Old registrars can run on behind a partition, with a dispatcher. If their replacements vote too, both sides answer an ID. On real processes, 100 of 100 IDs got two responses in each of three ways:

| way | what was inferred |
| --- | --- |
| A cut-off dispatcher was replaced under its own name | That a dispatcher of that name was the one which the old registrars had served |
| The same, after a restore behind a firewall | That a refused connection, and that name, showed the old side to be gone |
| Two blank registrars heard each other 3 ms before they heard the survivor | That a registrar which had heard of no predecessor had none |

Each inference was there to spare the operator a command. Each earlier fix had added one more.

## The invariant

**A registrar takes a new identity only once the processes before it at that address can never again be in a majority.** Four things prove that:

| proof | why it is one |
| --- | --- |
| `voters - holders < majority`, where the holders are peers that hold identities and have recorded the new one | Every majority includes one of them, and it tells the old process, which stops voting |
| A handover | The leader orders the copy only once most old voters know of the change |
| A founding | It is a flag in the replicated state, which the first saved identities or any restore clears |
| `larkspur members forget` | The operator says so. The leader saves the identities that wait at that moment, which are random, so the word is of no use to a later process |

A folder keeps its identity if its last process has provably ended: on the same host, where it would still have the lock, or anywhere after an orderly stop, once [the start is recorded](#two-copies-of-a-stopped-folder).

## Attempts to break it

These were argued before the code was written. Each changed the design.

| attack | what it needed |
| --- | --- |
| Minorities are replaced one after another, and then two of the first folders return. They know each other, and no peer remembers their successors | The leader saves every identity that it sees, and the lineup carries them to the registrars |
| A peer accepts a replacement, restarts, and finds the old process by a stale name | Identities are ordered, and a holder that hears of a later one stops. The replacement votes only after its peers have recorded it |
| A folder is copied at an orderly stop, the original runs on, and the copy starts later | A count of the starts after orderly stops |
| A backup from before the first identities is restored, with blank registrars | A restore clears the founding flag |
| A restore names `{r0, r3}` in place of `{r0, r1, r2}`. One holder is enough for a list of two, while `r1` and `r2` serve on | A restore that changes the voters without a handover waits for the word, whatever identities they have |
| A restore from an old backup revives registrars that had handed over | A registrar drops its identity as it leaves the lineup |
| Two peers accept a run at different times, and another run between | An acceptance counts for 1.5 s |

`TestNoIDIsWonTwiceUnderReplacementsPartitionsAndRestores` plays these at random, with real controllers in virtual time. No ID was won twice in 600 seeds. With one rule taken out at a time, it finds a double win in this many of its 16 usual seeds:

| the rule that was taken out | seeds |
| --- | --- |
| A founding happens once | 13 |
| Only holders speak for a replacement | 11 |
| It takes both peers | 9 |
| After a crash, a folder is a restart only on its host | 7 |
| A later identity supersedes an earlier | 1 |

## A wrong guess

A replacement wins nothing without its peers' grants until it has copied them. At first the word lifted that only if a peer was down at that moment. The audit's case `registrars` then replaced all three and killed one 7 s after the word, and the other two waited for good to copy a peer that had nothing. The leader now says with the word whether there is any full copy to wait for.

## Options that weren't taken

| option | why not |
| --- | --- |
| Await the old dispatchers by a random number, in place of their names | It still needs a survivor that knows of them, and misses a dispatcher that joined the old side later |
| The first dispatcher proves a founding, as it does for `--fresh` | If it restarts before the registrars are up, a new cluster waits for the word |
| Only the leader gives identities | It is simpler, but one lost disk would then need a leader |
| Raise the lineup's number with each identity | A restart's roster counts only under an unchanged number, so each orderly restart would have cost undated callers 2 s. Identities have their own order |
| A restart takes a later identity, in place of the count | An old folder would make itself the latest before it heard of its successor |
| Take `/.dockerenv` or `$KUBERNETES_SERVICE_HOST` as the sign of a container | Both were found on plain virtual machines. The signs are an overlay as the root, a mounted `/etc/hostname`, `$container`, or being process 1 |
| Take a folder of the last release for orderly, on another host | It has no mark, so it could be a snapshot |

## Costs

- If most registrars lose their folders, or crash and move together, IDs wait for a person. `status` named the wait 1.1 s after the fault, and IDs were served 6 s after the word.
- A founding saves one more version, and so does each replacement or orderly restart of a registrar.
- A restore on new hosts takes the word, unless the old registrars hand over.

## What is left

An untrue word. A clone of a running host with its name and machine ID. Old folders that return together where neither a peer nor the lineup knows of their successors. In each, both sides see exactly what a lawful restart shows.

## A second look

An independent reader attacked the invariant on paper and on real processes, with partitions. Copies of two folders were started beside the running originals, after an orderly stop and after a kill, and no ID of 100 got two responses in either case. Six random runs then replaced, restarted and restored one side about 200 times, and none of 15,029 IDs that went to both sides got two. One [wait had no name](bugs/a-wait-for-a-dead-registrars-ids-had-no-name.md).

## Two copies of a stopped folder

Both could be started behind one partition, with the leader on one side and most dispatchers on the other. One looked like a restart and the other like a move, and both voted.

| option | verdict |
| --- | --- |
| Only a start on another host needs the leader or both peers | It closes nothing where the leader is on the copy's side. The original can't know that it was copied, and restarts with one peer and most dispatchers |
| A start on another host needs both peers, and never the leader | It is safe, but a majority that is stopped and moved together would need the word |
| Dispatchers remember the starts that they have seen | They forget as they restart |
| A new identity for each such start | A later identity supersedes an earlier, so the copy would displace the original at one peer while the original served on with the other |
| **Every start after an orderly stop counts the identity on, with a random number, and must be recorded** | Kept. The leader and each peer keep the first of two rivals |

A start is recorded once a majority has it, and also the leader or enough holders (`voters - holders < majority`). Two starts can't both have the leader. If one has the holders, those include a member of the other's majority. The number goes to the folder before anyone sees it, so a crash in between doesn't make a start its own rival.

That argument was wrong at first. The random test, with this fault added, found a double win within 80 seeds. The originals were restarted out of the leader's reach, and a copy got its majority from a peer with an old folder, which had never heard of the rival. It then kept its identity, though a later copy of another folder told it of that rival. Now a registrar that hears of a rival start gives its identity up, whichever came first. Of any majority of copies, one was taken after the first original's restart was recorded there, so it tells.

No ID was then won twice in 400 seeds.

It costs availability only with no leader: a registrar that is restarted in good order, while another is down or restarting, then waits for one. Crashes and rolling restarts need none. If it is stopped again while it waits, its folder stays tied to that host.

The leader's part is as good as its log. A restore from a backup that predates the original's start forgets it, and the copy could then be recorded too, beside a peer that had missed the first start. So a restored leader records no start until every registrar has answered, or the operator has confirmed the restore. Queries with the client token wait for that anyway. What is left is that confirmation, or a partition that parts the registrars from each other and not from the leader.

## A restart needs a witness

An independent tester played the old folders of "What is left": 100 of 100 IDs got two responses. A restart after a crash had needed only a majority, and two old folders are one.

**The invariant: a new identity votes only once the leader and enough peers both have it, and a restart asks one or the other** (`registrar/witness.go`). The first half was missing from our first plan. With the leader on the old hosts' side, the replacements would have voted on their peers' word, and the old hosts on the leader's.

| option | verdict |
| --- | --- |
| A peer that has run on is a witness | It may itself have been replaced, and its only informant may be the registrar whose disk was rolled back. `TestAReplacedRegistrarThatRunsOnIsNoWitness` |
| Peers sync a successor's identity before they acknowledge it | It doesn't help against a disk that is rolled back. The witness covers a loss of power too |
| Any three processes that answer are witnesses | A blank one knows nothing. Each must show an identity |
| Always the leader | It closes the case in which all three are old. But IDs would then never return after a power cut that the controllers haven't survived |
| Every start counts the identity on | Each crash would need a write that outlasts the next one, and a second crash on a stalled disk would cost the identity |
| After an orderly stop too, every registrar will do | The originals could then restart with no leader, while two copies are recorded by it. So that start still needs the leader or holders |
| **The leader, or every other registrar** | Kept |

Two cases take the leader's word away. In both, the registrar keeps its identity while it waits, and asks for a new one beside it. So `members forget`, `status` and the alert needed no new case.

- **A restore** may have lost identities. `confirm-restore` used to end that doubt, though it is about budgets and tokens. It now lasts until the leader has seen every voter hold one, or until `forget`. The registrar applies the rule, so a partition among the registrars that the leader doesn't see can't defeat it.
- **A new boot, beside a peer that has outlived the last run,** is what a clone of one host shows. On the same boot the folder's lock proves that the last run has ended. A wrong guess: our first test of this passed without the rule, since the clone was waiting for a gateway on the original's side. The rule matters where its folder lists none there.

A registrar also stops accepting a holder whose successor it has heard of. That holder may never hear of it.

| the rule that was taken out | tests that fail |
| --- | --- |
| A restart needs a witness | 6, and 11 of the 16 seeds of `TestNoIDIsWonTwiceWhenReplacedHostsReturnOnOldDisks` |
| The leader saves a new identity first | `TestOldFoldersThatReturnBehindAPartitionMakeNoSecondMajority`. No seed finds it |
| A superseded holder isn't accepted | `TestAReplacedRegistrarThatRunsOnIsNoWitness` |
| A restored leader is no witness alone | `TestARestoreRecordsNoSecondStartOfACopiedFolder` |
| Nor is any leader for a possible clone | `TestACloneOfOneRunningHostMakesNoSecondMajority` |

### Costs

- With no leader, a replacement doesn't vote. Nor does a registrar that crashes while another is down.
- One that loses power while another is dead waits for that one, or for `forget`. So does any restart beside a dead peer after a restore.
- A restore saves one more version.

### What is left now

In each case one side sees exactly what a cluster sees that has to serve.

| case | what it looks like |
| --- | --- |
| An untrue `forget` | A true one. No message crosses the partition, and the old side has to serve without controllers |
| All registrars return on old disks | A power cut after which the controllers are still down |
| Most registrars and most controllers do | A power cut after which one host stays dead |
| A clone with the same boot ID, as of a suspended virtual machine | A crash of the process beside a dead peer |
| Clones of most registrars, or of one whose peer in reach has restarted too | A power cut after which one host stays dead |
