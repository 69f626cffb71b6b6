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

**R2. Only two neighbouring lineups can win at a time.** A registrar sends any later lineup ahead of its votes, and the reserver switches before it counts them. The leader saves the next step only once a majority of the voters knows the present one. No clock is involved, so it doesn't matter for how long a dispatcher was paused. Go clients and proxies hold no list, since they reserve through dispatchers.

**R3. A registrar's grants count only once it has been *briefed*,** which means that it knows every lineup that its address was counted on to know. It keeps nothing on disk, so it takes the word of a leader that a majority has confirmed since the registrar started, or of over half of the dispatchers. The leader counts on a lineup only once half of the dispatchers have had it.

**R4. A reservation that is open as the voters change needs the voters of both moments.** A newcomer may have granted it before its copy was done.

They cost one byte in each frame of votes, two counts of bits for each verdict, and one small frame a second between the leader and each registrar.
