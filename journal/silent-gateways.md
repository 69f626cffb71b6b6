# A silent gateway's IDs

## The problem

A gateway that is paused, or whose host is suspended, may have an answer in its kernel. It can leave at any later time. Registrars forgot the ID after 30 to 90 minutes, and a copy then got a second response. [An earlier entry](bounds-of-one-response.md) called that a bound, since a host that has lost power looks the same, and refusing all IDs until it is heard would never end.

That argument overlooked how few IDs are at risk. An answer leaves only within 5 s of a grant, so only the keys of the last 5 s before the silence matter. They are 1/360 of that gateway's part of the memory, and can be kept for good.

## The first design

Each registrar keeps the last 6 to 12 s of keys that it has granted to each dispatcher. A dispatcher does the same for each proxy. If the holder is silent with its connection open, for 5 s or 10 s, those keys are *anchored*. A sweep makes an anchored key young again. They are freed once the same process has been heard for 6 s, or by `larkspur members release-ids`.

| option | verdict |
| --- | --- |
| Keep every key of those seconds, by its age | No list is needed, but one silent gateway of 100 would keep 1.8 million keys at the peak, in place of 18,000 to 36,000 |
| Keep the list apart from the table, and renew its keys | It would need its own format on disk and its own copy between registrars, or a rolling restart would lose it |
| **Mark the key in the table** | An unused combination of flags, so the disk and the copies carry it with no new format |
| Anchor at every closed connection too | Each killed dispatcher would leave IDs for good. A paused process closes nothing |
| Free at the first frame after the silence | That frame may have waited in a partition, from a process that has since been paused |
| Let `members forget` release them | One word would then vouch for two things, and be untrue more often |
| No bound | Any client can say that it is a proxy, and vanish. So a proxy's anchors are refused once all anchors take 1/32 of the table, and old ones stay |

A wrong first guess: an anchored key kept its attempt's number, so that the attempt's own client could still win it. A copied key has none, which read as attempt 0, and `TestALosersGrantIsNotCopiedAsItsOwn` showed a loser winning. A flag now says whether the number is real.

## Costs

A registrar appends 12 bytes for each grant, and keeps up to 150 bytes for each ID a second, beside 82,000 for the table. A host that loses power leaves its last IDs as duplicates until the operator's word. So does one that wakes after the registrars have restarted, since only the anchors are stored, and not whose they are.

## A second look

An independent reader tried to break the argument for what was left. Two of its cases turned out to be choices, and are closed for gateways.

| case | what was built | what it costs |
| --- | --- | --- |
| The bound on anchors is reached | A gateway's keys are anchored beyond it. Dispatchers are the cluster's own, so the reason for the bound doesn't apply to them | Once the table is full, new IDs are `unavailable` until `members release-ids`. At full load, a lost gateway of N takes 0.3 to 0.6% / N of the table, and 6% is spare |
| Most registrars stop between the pause and the anchoring | The disk says which dispatcher got each batch of grants, and when one has closed or gone idle. The next run rebuilds the trails, and takes a dispatcher that hasn't connected within 5 s for silent | 18 bytes on the disk for each batch. A dispatcher that ends while a registrar is down leaves its last 6 s of IDs there until the word, so a power cut of a whole cluster takes 0.3% of the table at full load |

Anchoring all keys of a folder's last seconds would have needed no marks. But each reboot of a host that has both a registrar and a dispatcher would then have left every gateway's IDs for good.

## Trails that end only on proof

That left four ways to a second response. Each came from an inference.

| case | what was inferred |
| --- | --- |
| Something resets a paused gateway's connections | That a closed connection means a stopped process |
| A paused proxy's dispatcher stops within 10 s | That the dispatcher would live to name the proxy's keys |
| A proxy is paused when the room for anchors is full | That forgetting is better than refusing |
| Most registrars lose power within a second of a grant | That a folder has every grant |

A fifth turned up in the rewrite. A replacement that copied a key before its gateway fell silent never anchored it. So did a sixth: registrars that were down for over 31 minutes could delete their files before they had read the anchors.

The rule is now the other way round. **A grant stays in the trail of its gateway or proxy until there is proof that its answer can't leave.** Silence and closed connections play no part, and the code for them is gone. Each batch says whose its keys are, so the registrars have the proxies' trails too. Trails go to the disk and into copies with their owners, and anchors are only derived from them.

| proof | why it is one |
| --- | --- |
| The process has run for 5.9 s since the grant | Its hold has lapsed or been renewed by then. The time is that at which it sent a frame, so a frame that was held up proves less |
| It says that it stops | It says so after it has closed its callers' connections |
| Another process has its lock | Each binds an abstract Unix socket for life. The kernel frees the name only when the process ends |
| Another runs on a later boot of its host | The kernel that had the answers is gone |
| `larkspur members release-ids` | It carries its date, so a registrar that hears it late spares those that fell silent since |

| option | verdict |
| --- | --- |
| Anchor at every closed connection, and stop there | It leaves IDs for good at each crash, which is why it was turned down before. The lock releases those of every crash that is followed by a restart |
| Ask a process on the same host whether a process ID is alive | It needs questions and answers, and fails between a Pod's containers, whose process IDs differ. They share a network namespace, and so the lock |
| Take the dispatcher's name, or its bound port, as the proof | A name proves nothing. A stopping gateway closes its port before its connections |
| Record each key's tenant in the table | It costs bytes for every key. The trail has the tenant, and is short |
| Keep trails for the Go client's keys too, as before | The client takes no answer after its hold has lapsed, so they protect nothing. Without them a native batch has no spans, and a registrar appends nothing |

Any client can say that it is a proxy. Its run and its lock are hashed with its tenant's name, so it can speak only for that tenant's proxies.

### A loss of power

| option | verdict |
| --- | --- |
| Sync each grant at a majority before its answer leaves | It puts two disks' stalls into every query, and a sync into every batch |
| Wait for the word after every loss of power | A reboot would then need a person |
| **Wait only for the gateways and proxies that the folder lists** | The lost IDs are unknown, but their possible owners aren't. After an ordinary power cut each is heard, or is followed by a later boot. A minority copies the others instead |

A registrar that copies one in doubt takes the doubt over. Otherwise replacing the registrars one at a time would have cleared it.

### Costs

- A stock batch has 12 more bytes for each run of keys with one owner, and so has its record on the disk, at 18.
- A dispatcher sends each registrar 50 bytes a second for each busy proxy, and as much every 15 s for an idle one.
- A gateway or proxy that crashes, and isn't started again on its host, now leaves its last IDs until the word. `status`, two metrics and an alert show them.
- If most registrars lose power, and a gateway or proxy doesn't come back, IDs wait for a person.

In virtual time, one reserver and one registrar together took 374 to 603 ns of CPU for each native ID, against 383 to 799 before, and 357 to 591 for each stock one, against 262 to 410. Those are four alternate runs of 3 million IDs on a busy host, so they show only that nothing large has changed.

On real processes, three registrars and two dispatchers were killed, and started again under a new boot ID. IDs were served after 6.3 s, as after any restart. With one dispatcher left out, `members` named the wait, and IDs were served 0.25 s after the word. In another run, three gateways and three proxies were stopped or killed, and two of the killed ones restarted. The registrars kept exactly the 36 IDs of the two that stayed dead.

## A list of the gateways and proxies

An independent check attacked what that design had left, and played ordinary power cuts on real processes.

| finding | what was built |
| --- | --- |
| A gateway that arrived in the last second before a power cut, or after the disks had filled, was in no folder | Each registrar keeps a list of them in a file of its own. It has 256 KB set aside, is overwritten in place, and is synced as soon as it changes |
| A stalled disk was said to look like a paused registrar. But a dispatcher that outlives the registrars says when it last heard them | A folder that ends over 0.5 s before then puts its gateways and proxies in doubt |
| A full or damaged disk was trusted again 30 minutes later, even if no registrar had run since | That time counts back from the folder's last block |
| Slots were ordered by the wall clock alone. If that was set back, a dead gateway "proved" that its paused successor had ended | The successor must also have been heard later |
| After a power cut, IDs waited for the word if the dispatchers came back under other names | A reboot that a registrar or a gateway proves ends everything that had the same boot ID |
| They also waited if a proxy dropped an idle tenant's session during the outage | A session lasts until the registrars can be told of its end |

| option | verdict |
| --- | --- |
| Grant a newcomer nothing until its name is synced | It would close the last milliseconds. But a proxy opens a session with a tenant's first query, which would be `unavailable`. And with most disks stalled, no new gateway could serve |
| Have the leader say which gateways there are | It knows no proxies, and a dispatcher serves before it is listed |
| Wait for the word after any restart on a disk that was full | It closes the full disk too, but a restart on one's own folder would need a person |
| Take `$NODE_NAME` alone for the host, so that any Pod proves its node's reboot | A sandboxed Pod has a boot ID of its own, so a new one would "prove" that a paused neighbour had ended |
| Take a container's own folder and name for proof of the same host | A volume can follow its container to another host, while a paused gateway stays behind |

## What is left

In each case the first answer waits in a paused kernel, and the copy has a new date.

| case | the argument |
| --- | --- |
| The word is untrue, or the paused host is cloned with its name and machine ID | Each is just what a true word or a reboot shows |
| Most registrars return with folders that nothing of the gateway or proxy has reached | No node in reach has heard of the ID or of its owner, so the folders are those of a cluster that should serve. A loss of power does that only within one sync of the owner's arrival, and a stalled disk for as long as it stalls |
| Most registrars are killed while their disks are stalled, and nobody that heard them during the stall is left | Each folder is just that of a registrar which was paused and then killed |

A Go client whose host stops between its last check and its return was listed here too. Its answer has reached the caller's host by then, so the query has ended, and its ID is covered for the usual 30 minutes.

## A grant waits for the name

The last two rows above rested on "waiting for a sync would refuse a proxy's first query". It needn't: the reserver can ask again.

**A grant to a gateway or proxy now counts only once that registrar has synced a list with its name.** Any later majority then has a folder that can be put in doubt for it. That closes a loss of power just after its arrival, an arrival during a stall, and a list that doesn't fit on a full disk. The key is still recorded, so that the registrar can name duplicates. The reserver asks again every 8 ms, until its deadline. After 1 s the registrar says that this isn't worth it, so a stalled disk causes no storm. A list that a loss of power has torn used to read as empty. It now stands for one outlet that is never heard, so the registrar needs copies or the word.

The other half was the mark of an overdue block, which a stalled disk doesn't take either.

| option | verdict |
| --- | --- |
| Put every listed gateway in doubt after any unclean stop | It closes the case. But one dead zone and one crash would then stop all IDs until a person comes, on sound disks |
| Hold the votes until the block or the mark is written | A stall of the file system's journal holds up both. Registrars that share a disk would all stop, for the Go client too. Not built |
| **Put the mark in shared memory first** | Kept. It only has to outlast the process, since after a reboot every folder is in doubt. It costs a write to `/dev/shm` as the mark changes |

It costs a new session's first query one sync and up to 8 ms. While most disks sync nothing, new gateways and proxies get no IDs, and the others are served.

| what is left | the argument |
| --- | --- |
| Old copies of most folders, from before the gateway came | They are those of a cluster that never had it, unless someone in reach heard them later |
| A kill on stalled disks, a next run with another `/dev/shm`, and no witness | Only the first option above closes it |
