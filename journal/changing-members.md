# Changing controllers and registrars while the cluster serves

## The problem

The controllers were a list in every node's flags, and the registrars were fixed by version 1. Moving one registrar took a restore, at which every dispatcher exited: a script that followed the manual saw a total outage. Moving a controller took a restart of every controller and dispatcher.

## The invariants

**M1. A change is a wish that is saved, and then steps that are saved.** The operator's command saves only the next list, as an ordinary version. So it has a base version, a repeat of it is recognised, and a delayed one can't undo a later one. Nothing but saved state says how far it has come, so any leader finishes it.

**C1. Each of Raft's steps changes one member,** and a newcomer is a learner until it has caught up. The leader takes no step after which the voters that take part would be no majority.

**C2. A recovering controller must hear from the voters of the best log that it is shown,** and not from those of its own disk or flags. That is the latest committed roster there, and each later one. Had a still later roster been committed, a majority of these would hold it and show it. So an old list leads on to the present one, or to a wait.

**C3. A controller takes part only under the ID that the latest committed roster it knows gives its address.** IDs are never used twice. One that learns of its removal goes back to recovering, and can found nothing.

**R1. Every ID that is still kept is at a majority of the lineup's voters.** A *lineup* has voters, whose memory must show an ID to be new, and recorders, who need only record it. A win takes a majority of each.

| step | voters | recorders |
| --- | --- | --- |
| before, and `connecting` | old | old |
| `copying` | old | new |
| `switching` | new | old |
| after | new | new |

In neighbouring rows, what one wins is recorded where the other looks. Between `copying` and `switching` the newcomers copy the old voters' IDs. If the list shrinks, all that stay copy.

**R2. Nobody wins by an old lineup against a later one.** A registrar sends any later lineup ahead of its votes, and the reserver switches before it counts them. Whoever wins an ID has told a majority its own lineup, and whoever copies has told one of every majority. No clock is involved, so it doesn't matter for how long a dispatcher was paused. Go clients and proxies hold no list, since they reserve through dispatchers.

**R3. A registrar's grants count only once it has been *briefed*.** A restart loses the lineup, which would undo R2. So it takes the word of a leader that a majority has confirmed since the registrar started, or of most dispatchers of one membership. The leader takes the next step only once no membership is left, present or past, of which most dispatchers may have an older lineup.

**R4. A reservation that is open as the voters change needs the voters of both moments.** A newcomer may have granted it before its copy was done.

They cost one byte in each frame of votes, two counts of bits for each verdict, and one small frame a second between the leader and each registrar.

## The options

**Who tells a restarted registrar the lineup?** Three things can't all be had: that no ID is won twice, that registrars restart without the controllers, and that a change passes any dispatcher that is silent. A stale dispatcher beside three blank registrars looks just like a healthy cluster whose controllers are down.

| option | what it gives up |
| --- | --- |
| The first dispatcher that connects | One that was paused through a change revives the old list. Planted as a fault, that let IDs be won twice |
| Only the leader | With one host of three dead and another rebooted, no controller leads. Every query with an ID would be `unavailable` until the first host was back, and not for 8 s |
| A lease on the list | Serving would end when the controllers had been down for as long, and a paused clock defeats it |
| A file | No file can prove that it is the newest ([registrar-restarts](registrar-restarts.md)) |
| **The leader, or most dispatchers** | A change waits while most dispatchers are silent. Registrars that restart with no leader and half of the dispatchers gone wait too |

**Plain joint majorities,** in which both lists vote at once, would make the newcomer's vote needed 6 s or more before it can give one, whenever one of those that stay is down. Hence recorders. With one registrar dead throughout, no reservation failed while all three were moved.

**Raft's joint consensus** would make a move one step. Single steps have only one or two rosters for C2 to cover, and a move of three steps takes about a second.

**Saving the controllers' addresses from the start** would be one path. But folders of earlier releases have none, and some clusters spell an address differently on each host, which positions allow and addresses don't. So the first change saves them, and is refused unless all agree.

## Wrong guesses

- The first design counted only the present membership. A lone dispatcher that is paused, while others are started, takes itself for all that there are, and could brief the old registrars alone. So past memberships are saved until half of each is known to have moved on. If most of one vanished for good, only the operator can know that, which is what `members forget` says.
- The leader first also waited, at each step, for a majority of registrars to acknowledge it. Removing that wait as a planted fault broke nothing, and on a second look R2 implies it. It is gone.
- A restore with no saved roster let a controller that it had left out copy its log, and take its own flags for the list. With a list of the same length that made a second cluster. Such a controller now waits.
- A restore also emptied the dispatchers' list of controllers, which left them with seeds that had all been removed.
- C2 gives nothing where the best log has one voter, who is its own majority. An independent check shrank a cluster to one controller, grew it to three, and restarted that one with its disk from between. It led beside the real leader, although they reached each other, and the cloud billed $0.80 on a budget of $0.30. A lone voter now hears from all that its flags name, and waits 2 s for others to dial it. Excusing the addresses that its roster lists as former would spare the operator an edit, but those are the likeliest to have been added again.
- A restore took the registrars from its backup. The same check moved two, left the old ones running, and restored an earlier backup with the first flags. The dispatchers exited, came back to the old list, and answered IDs again 3 s after their first answers. The registrars are now part of what any folder or dispatcher leaves to a restore, like a budget cut.
- The stored snapshot had no place for learners. One taken while a newcomer was joining dropped it from Raft's list, and would have been read back as damaged. The random schedules found that as a change which never ended.

## What shows it

Two seeded tests run the real code in virtual time. One changes the registrars again and again under cuts, pauses and restarts, and sends each key five times: 600 seeds had no second winner. The other changes six controllers' roster under kills, cuts and old or empty disks, with flags that never change: 500 seeds, which added 17,000 members, lost no version. Each fault below was planted in the code.

| planted fault | random seeds that fail | a scripted test fails |
| --- | --- | --- |
| A registrar doesn't send a later lineup | 15 of 16 | yes |
| A win needs no recorders | 9 of 16 | no |
| The leader doesn't wait for the copy | 16 of 16 | yes |
| The copy begins before the source's young grants have settled | 16 of 16 | yes |
| One copy too few | 12 of 16 | yes |
| A registrar needs no briefing, or one dispatcher's | 2 of 16 | yes |
| Those that stay in a shorter list don't copy | none | yes |
| No wait for the dispatchers, or for past memberships | none | yes |
| No R4 | none | yes |
| A recovery asks the voters of its flags | 39 of 40, with two contents for a version | yes |
| It asks those of its own disk | none | yes |
| It ignores a roster that isn't committed yet | none | yes |
| Controllers ignore each other's rosters | 27 of 40 | yes |
| A removed controller keeps its ID | 36 of 40 | yes |
| A snapshot has no roster | 22 of 40 | yes |

[`moving-house`](../scenarios/extra/moving-house.yaml) replaces all six members at 99% of the rating, and then again with four kills and a paused dispatcher, while 1% of IDs are sent twice. In `sim` at scales 1 and 0.1, and in `bench` at 0.02, every promise held, and only the dispatcher's pause took the share in time below 99%. A registrar's move takes 7 s from its start at scale 0.1, and 8 to 13 s at scale 1, of which 6 s are the wait before any copy.

## What was left

[old-members](old-members.md) has since dealt with the old disks and the old registrars.

- If most controllers of an old roster come back with disks from before their removal, nothing in them shows the change. The leader dials former members each second, which is within their roll call of 4 s. Where it can't reach them, they are a majority with old disks, as in [lost-versions](lost-versions.md).
- The same goes for a lone controller that has been given company, and returns with both its old disk and its old flags. With new flags it waits for those that they list.
- A restore that names other registrars hands no IDs over, and still has the dispatchers exit. Registrars that had run for a minute took their memory for whole, and granted IDs again. Now each acts as if it had restarted when it learns of such a list. Nothing tells the old registrars, so a dispatcher that is cut off can still use them until they are stopped.
