# A registrar keeps nothing on disk

This replaces "Counting from the last grant" in [one-response.md](one-response.md). Registrars have since got [a disk that only adds keys](keys-on-disk.md).

**Problem.** A restarted registrar has forgotten its grants, so its votes count only after 6 s (8 s for stock requests). A *lease* file held
the time of its last grant, and the wait ran from then. The file was believed on the same boot, with the same inode and change time. A folder that
was moved away and back passes all three checks, and so does a file that sat unused during one run. The registrar then voted at once, and one ID got two predictions.

| option | | |
| --- | --- | --- |
| check more: the folder's change time, a lock, a run counter | A run that never opened the file leaves no trace in it. No file can prove that it is the newest | not built |
| ask a registrar that stayed up, or the dispatchers | The two that restarted may have gone on granting, behind a partition, to a dispatcher that is now dead | not built |
| record each run with the controllers | A registrar would need their majority to start, and a write for each extension of its lease | not built |
| **no lease: wait the same time after every start** | An old disk is an empty disk | built |

## What it costs

Simulator, 3,000 queries a second with IDs, one run each. The figure is the time from the event until 99% are in time again.

| event | with the lease | without |
| --- | --- | --- |
| a rolling restart | no miss | no miss; 8.3 s for each registrar |
| one killed, and back after 1 s | no miss | no miss |
| two killed, and back after 1 s | 6.2 s | 7.1 s |
| three killed, and back after 8 s | 8.1 s | 14.1 s |
| two killed, and back after 20 s | 20.1 s | 26.1 s |

Only the loss of a majority costs anything, and at most 6 s more. Promise 2 excuses 10 s, so it now holds if the majority is back within 4 s, where it
held up to 10 s. Queries without an ID are served throughout. A new cluster starts with `--fresh`, as before.

## Stock requests

They first waited a fixed 8 s, which covers the longest that any request can be held up unseen. In the audit's `registrar-outages` a majority is down
for 3 s, so that overran the excused 10 s, and a window had 92.4%. But few requests can have waited that long: none has waited longer than its connection was silent.

| option | |
| --- | --- |
| spoil connections after a shorter silence | gRPC and TCP ping no more often than once a second, so one slow answer would spoil a sound connection |
| **each reservation says how early its query may have been sent, and counts the registrars that remember 5 s before that** | 6 to 6.5 s on a connection that is busy or answers pings, and 7 s on an idle one of HTTP/1.1. With a fixed 0.4 s for stalls there too, in place of those that the loop has seen, the window had 98.98%. Registrars and frames are unchanged |

## Can the 6 s be had back without a disk?

Not safely. A restarted pair could vote early only on proof that no ID was won in the last 6 s. Compare two histories. In one, two registrars die, and are back 9 s later.
In the other they are cut off from everyone but one dispatcher, grant it an ID after 8.9 s, and restart as that dispatcher dies. The third registrar, the controllers and the other
dispatchers see the same in both, and voting early in the second gives a second response. `TestAnOutageThatOthersSawProvesNothing` plays it.

| option | why not |
| --- | --- |
| every dispatcher and gateway says when it last won an ID, and the leader confirms that the list is whole | The membership lists names, not processes. One that was removed, or replaced under its name, may still be serving behind the partition |
| that, with a number for each process in the membership, which registrars enforce | The cut-off pair may never have heard that membership, so the others must also prove that it had. It is four new mechanisms, and fails if any dispatcher is down too |
| winning without the third registrar needs the controllers' leave | With one registrar dead and no majority of controllers, nothing would be served. Today that costs nothing |
| shared memory in place of the file | It is the lease again: a run in another container or on another host leaves no trace in it |

None was built. Five registrars make the case rarer, since three must then be lost together.

## The roster proves when the last run ended

**Problem.** Undated requests got 3 s of cover, so they again waited 8 s after a majority's restart, and `registrar-outages` had 97.4% in time. The 3 s for which that majority was down didn't count, since the two histories above look alike. They differ in one thing: the second has a reserver that is missing afterwards. So a restarted registrar needs the whole list of those to whom its last run can have granted a key.

| option | why not |
| --- | --- |
| A refused or closed connection shows that the process had ended | A firewall or a mesh's sidecar gives the same signs for one that runs |
| A cover of 0.9 s | It passed the audit with 100.00%, and breaks promise 1 |
| **The last run's own connections are the list** | Built, in `registrar/roster.go`. It lists connections and not names, and needs no controller |

Each frame of votes names the registrar's present *roster*, its size, and the reserver's seat in it. A reserver tells the next run its seat, and how long ago its last votes came. Once every seat has answered, that run knows the last moment at which any of them got a grant.

**Invariant: a key is won only with the grants of all voters, or of a majority that had *introduced* the reserver.** A registrar introduces a newcomer once an introduced member has heard of a roster that includes it, or 5 s after the members last asked for votes. A newcomer that has announced itself to all voters counts as introduced too.

The proof. Say that every seat of one roster reports it as its last, and the new run started under 4.5 s after one of them had asked. Nobody was introduced later: the first way would have given a member a later roster, and there was no time for the second, nor for a run between. So each later win was either a member's, which is before the reported moment, or had all voters' grants. A vote that rests on a roster therefore counts only beside the grant of a survivor, which has the keys of the second kind, and has had no announcement since. The survivor's clock also shows that the reserver didn't sleep through the 4.5 s.

| two of three are down for | undated requests wait after the restart: before | after |
| --- | --- | --- |
| no time | 8 s | 8 s |
| 1 s | 8 s | 7 s |
| 3 s | 8 s | 6 s |
| 20 s | 8 s | 8 s |

Those are in virtual time. On real processes `registrar-outages` then had 100.00% in time where promised. The 6 s stay, since the proof uses them.

It costs 33 bytes in each frame of votes, and a hello from each reserver when a roster changes. While a registrar is down, a reserver that connects waits about 0.3 s for its introduction. It waits for up to 5 s if no introduced reserver is left, as when a sole dispatcher restarts. A roster that stood for longer would cover longer outages, and lengthen that wait by as much. The announcement was missing at first. A storm then restarted every dispatcher, cut off one registrar a second later, and no ID was won for 4 s. `TestNoRosterHidesAWinner` plays the hidden dispatcher, as a member and as a newcomer.
