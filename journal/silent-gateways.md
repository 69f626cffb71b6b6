# A silent gateway's IDs

## The problem

A gateway that is paused, or whose host is suspended, may have an answer in its kernel. It can leave at any later time. Registrars forgot the ID after 30 to 90 minutes, and a copy then got a second response. [An earlier entry](bounds-of-one-response.md) called that a bound, since a host that has lost power looks the same, and refusing all IDs until it is heard would never end.

That argument overlooked how few IDs are at risk. An answer leaves only within 5 s of a grant, so only the keys of the last 5 s before the silence matter. They are 1/360 of that gateway's part of the memory, and can be kept for good.

## The design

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

## What is left

In each case the first answer waits in a paused kernel, and the copy has a new date.

| case | the argument, and what closing it would take |
| --- | --- |
| The ID is lost with most registrars' folders | No node that can be reached has heard of it. The cluster waits for the operator's word, which the manual extends to paused gateways, so this takes an untrue word |
| Most registrars lose power within a second of the grant | The grant is in no folder, and the reboot looks like any other. Every reboot would have to wait for a word, or every grant for a sync of a majority's disks, which puts their stalls into every query |
| A proxy's dispatcher stops, or loses most registrars, within 10 s of the pause; the copy comes after 30 minutes | Only that dispatcher knew whose the keys were. Registrars would have to anchor the proxied keys of every dispatcher that stops, and learn from another dispatcher that each proxy runs. That can be built, and hasn't been |
| A proxy is paused when the bound is reached; the copy comes after 30 minutes | Without the bound, one tenant's client could fill the table for all. It would take a bound for each tenant, beyond which that tenant's proxies get no new IDs. The table doesn't record a key's tenant, so that hasn't been built |
| Something resets a gateway's connections to most registrars within 5 s of its pause; the copy comes after 30 minutes | To them that is a killed process. Anchoring there would leave IDs for good at every crash of a dispatcher |
| A Go client's host stops between its last check and its return | To everyone else, that is a program that stops just after it has got its answer |
