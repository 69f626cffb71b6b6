# Slow disks

**Problem.** A controller saves on its only goroutine, and a save is two syncs. With 500 ms added to every sync, a member was silent for 1 s
at a time, against an election timeout of 0.8 to 1.2 s. Leaders were deposed as they saved, and no election ended. In virtual time, 300 ms
a sync was enough to stall it. Separately, a command sent to a leader that was stuck in a sync waited 60 s, though another led after 1 s.

| option | outcome |
| --- | --- |
| longer fixed timeouts | Reasoned, not built. It slows every failover, and only moves the cliff |
| save off the loop, and keep up heartbeats | Reasoned, not built. A stuck leader would keep its place, so it needs a timeout on saves, which is the same question again. Recovery also needs a leader to hold whatever it has sent |
| each member adds its own save time | Reasoned, not built. A quick leader of slow followers would still step down, and one stuck disk would earn minutes |
| **add three times the save time of the quickest majority** | built: `consensus/slack.go` |

Longer timeouts aren't enough. Recovery is safe only if a candidate counts votes for at most 1.2 s, and a slow voter can't save its vote in
that time. Stretching that limit would need every restarting member to know the stretch. So the limit stays, and a late vote makes the
candidate ask again in the same term (`consensus/ballot.go`). The voter has saved its vote by then, and answers at once.

Nobody knows of the slowness before the first slow save, so that one may still cost an election, and leave its change in doubt. The command
now sends such a change again with the same base version, and stops waiting for a controller once another leads a later term. If the first
copy was saved, the second would conflict with it. So the leader accepts a resent change whose values are already in force (`admin/resend.go`).

A plain HTTP caller has no other controller to watch. So the HTTP side watches the save itself, and answers once that has lasted 3 s plus the slack (`admin/stuck.go`).
A plain timeout on the loop would also have cut short a leader that is planning.

Three real controllers on one host, with `strace` delaying every sync. The delays came in this order, with three changes at each:

| each sync | `larkspur budget` takes | elections |
| --- | --- | --- |
| 400 ms | 1.7 s | 0 |
| 500 ms | 2.0 to 2.1 s | 0 |
| 1 s | 4.1 s | 0 |
| 2 s | 8.1 s | 0 |
| the leader's alone, 60 s | 1.3 s, and then 2.0 s | 1 |

That is the floor for two saves in a row, the leader's and a follower's. A sudden jump from quick disks cost elections first:
the first change took 2.1 s at 500 ms a sync, 23 s at 1 s, and 45 s at 2 s. [That was fixed later](bugs/v18-cut-slow-to-be-saved.md).

In virtual time, `TestChangesAreSavedOnSlowDisks` jumps straight to
as much as 4 s a sync, with three and five members. The price is that a frozen leader is replaced later by the slack, for a minute or two after slow saves.
