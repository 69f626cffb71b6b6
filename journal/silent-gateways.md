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
| No bound | Any client can say that it is a proxy, and vanish. Anchors take at most 1/32 of the table. Beyond that, new ones are refused and old ones stay |

A wrong first guess: an anchored key kept its attempt's number, so that the attempt's own client could still win it. A copied key has none, which read as attempt 0, and `TestALosersGrantIsNotCopiedAsItsOwn` showed a loser winning. A flag now says whether the number is real.

## Costs

A registrar appends 12 bytes for each grant, and keeps up to 150 bytes for each ID a second, beside 82,000 for the table. A host that loses power leaves its last IDs as duplicates until the operator's word. So does one that wakes after the registrars have restarted, since only the anchors are stored, and not whose they are.

## What is left

- The ID is lost with most registrars' folders, or in the last second before they lose power. The first now waits for the operator's word, which the manual extends to paused gateways. To close the second, every power cut would have to wait for a word, or every grant for a sync.
- Most registrars, or a proxy's dispatcher, stop in the seconds between the pause and the anchoring. The ID then has its usual 30 minutes.
- A Go client's host stops between its last check and its return. That is the same, to everyone else, as a program that stops just after it has got its answer.
