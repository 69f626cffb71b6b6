# A folder has its own clock

## The problem

A registrar dated its blocks by the wall clock. On real processes, three that restarted two hours ahead dropped their IDs, and 50 of 50 were answered again. Two that restarted 10 s ahead took their folders for old copies, and waited for `members forget`.

The wall clock answered two questions: how old is a key, and did the writer run on after the last block?

## The design

Blocks are dated by a clock that belongs to the folder (`registrar/clock.go`). Each run goes on from the last block's time, by the monotonic clock. **It never runs ahead of true time,** so a key can only be kept for too long.

Peers and dispatchers remember its last reading. A folder is old if that is later than its last block, which compares the clock only with itself. A peer that heard the writer at its end also says how long ago that was, and the clock skips so much.

| option | verdict |
| --- | --- |
| Never count an outage | One registrar that is down for 10 minutes would load 30 minutes of keys and copy 10 more. At its rated load that doesn't fit |
| The lesser of the wall clock's outage and the time since anyone heard the registrar | A peer that had been cut off for an hour would agree with a wrong clock |
| Correct the wall clock by the peers at each start, and keep its stamps | The step stays between two runs' blocks, and the next restart ages the earlier ones by it |
| Put the folder's clock in the header | It lags by every outage, so an earlier release would drop the keys after going back |
| **The header keeps the wall clock, and a mark has the difference** | Kept. Earlier releases skip the mark, and their blocks have none, which reads as no difference |

The checks for a steady wall clock are gone from `gap.go`. A registrar whose clock has stepped now copies only its gap, where it used to copy everything.

## Costs

- A block has 18 more bytes after a folder's first outage. Votes have 8 more, and a presence 24.
- The newest file is read twice, and the loading waits up to 0.5 s for a silent peer.
- After all registrars have been down, their IDs are refused for that much longer.
- If no peer has timed a long outage, and the others have served meanwhile at over half of their room, the copy waits until old keys have expired.

After the change, IDs were served 8 s after both restarts above, and none of the 50 was answered again.

## Other uses of the wall clock

| use | now |
| --- | --- |
| When a gateway's grants were settled | On the folder's clock. A clock that was set back had made later grants seem settled, and so freed a paused gateway's IDs |
| When `release-ids` was given | The leader passes each registrar's own uptime. One whose clock was behind, and that heard the word late, had released gateways that fell silent since |
| The mark of a failing disk | Still the wall clock, converted by the last block's difference, and never earlier than that block. A clock that is set back by over 5 s while the disk is full can cost the identity, which is safe |
| Timed IDs | They carry a wall clock by design. [Two wrong clocks](timed-ids.md) are needed for a second response |
