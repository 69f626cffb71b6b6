# Inside the registrars

The exact rules behind [query IDs](../../docs/ids.md), as they stood at `b226347a`.

## What is remembered

Registrars remember an ID for **30 minutes** after its query has ended. They keep it in memory and in a folder. A *loss* is when a majority of them is down at once, and some ID is then in no folder that can be read. One that is cut off, or still being read, counts as unreadable. Their memory then grows back with the clock. A rolling restart is no loss.

Use a new ID for each new query. An old one is refused for those 30 minutes, and for up to 90 under a light load. It gets `duplicate ID` for 65 s, and for as long as it is among the last 6 million, or the last eighth of `--max-keys` if that is less. After that it gets `unavailable`, with a text that says it seems to have been used. So can the retry of an `unavailable`, if a dispatcher died or lost the registrars during the first try.

Each tenant has IDs of its own, which go with its name. They are compared by a hash of 96 bits, and only that gives `duplicate ID`. Older ones are compared by 72 bits, so at 300,000 a second about one new ID in 10^13 is `unavailable` by chance.

A registrar's memory follows the load. An ID takes about 35 bytes for 65 s, and a plain one then 9 bytes for the rest of its 30 minutes: at 300,000 plain IDs a second, 5.6 GB, or 6 GB after a restart. `--max-keys` bounds that at 14 bytes each, which allows for a burst, and so sets its *room*: the IDs a second that it can take for good. The default is what fits in half of the host's memory, or in three quarters of its limit less 64 MiB. Set it lower if registrars share a host, as `up` and `bench` do for theirs.

The room is shared by the tenants' weights, or without tenants, equally among callers, who are hashed into 61 groups. What some leave unused goes to the others, with a burst of about 100 s of the whole room. Beyond that, a new ID is `unavailable` at once, and no ID is forgotten early. A refusal spends an ID too, so give registrars room for the floods that should get `overloaded`.

## How an ID is won

The dispatcher that first takes a query wins its ID, by the same steps for every protocol, and keeps it if another cell scores the query. An attempt wins its ID at a majority of the registrars, and any two majorities share a registrar. A grant lets the response leave for 5 s, and is renewed while the query is open. If it can't be renewed for 3 to 5 s, the query ends `unavailable`, and an answer that still waits is dropped. With a deadline of over 2.5 s, the answer first waits for one more round trip to the registrars.

**The registrars must be able to reach each other** at the addresses that dispatchers use. A majority counts only if its processes have found each other there.

| if | then |
| --- | --- |
| a registrar's name moves to a new process while the old one runs | The old one stops voting, and exits with an error 5 s later. The new one votes once the others have accepted it |
| a stale name leads to another registrar | It answers only to the address that its folder records |
| one process is listed under two names | It has one vote, and logs a warning |
| another cluster names the same registrars | They stay with their own cluster while any of its dispatchers is connected. Going over is a loss |

## Silent gateways and proxies

A gateway or proxy that is paused may have answers in its kernel, which can leave at any later time. To the registrars it looks just like one that has died. So **they keep the IDs of its last 6 to 8 s until there is proof that it is done**, and then for 30 minutes more. Usually that needs nothing from you:

| the gateway or proxy | its IDs are released |
| --- | --- |
| wakes, or its partition heals | once it has been heard for 6 s. Any dispatcher can speak for a proxy |
| is stopped with SIGTERM | at once |
| crashes, and is started again with the same addresses on the same host or in the same Pod | once the new process connects |
| is lost with its host, which boots again | once a registrar or a gateway that was on that host runs there again, or a proxy does for the same tenant. In a container, that one needs `$NODE_NAME` and the same host name |
| crashes or is lost, and doesn't come back there | on your word |

`larkspur status` and `larkspur members` show what has been kept for 30 s or more, as do the metrics `registrar_kept_ids` and `registrar_kept_ratio`:

    kept IDs: reg0 keeps 21400 for 2 silent gateways or proxies, in 0.035% of its memory. If all of those have stopped for good, run 'larkspur members release-ids'

That command is your word that every gateway and proxy which is silent has stopped for good. **If one is only paused, an ID can be answered twice.** It covers those that have been silent for 5 s, or for longer if the leader's wall clock is behind. Run it again if the line is still there, as when a registrar was down.

A 32nd of the memory is set aside for such IDs, which is about a minute of the room. The alert `LarkspurKeptIDsAddUp` fires at half of that. Beyond it, no ID is forgotten early, and new ones are refused instead:

- A tenant whose silent proxies have more than its share of that 32nd gets no new IDs through any proxy. Without tenants, that goes for all proxies.
- A gateway's IDs leave less room for everyone's new ones.

**After a loss of power**, a registrar's folder may lack the IDs of its last second. One that is damaged, had stalled, or was full in its last 30 minutes of use, may lack others. So it votes only once it has copied enough registrars that kept theirs, or once each gateway and proxy that it knew is accounted for as in the table. If that happens to most registrars, and a gateway or proxy doesn't come back, queries with IDs are `unavailable` until you run `larkspur members release-ids`. `status` says so, and `LarkspurRegistrarsAwaitYourWord` fires. A crash or an orderly reboot with a sound disk never waits for that. Give containers `$NODE_NAME`, as the chart does, or their host's reboot proves nothing.

## A registrar's folder

`--dir` holds a registrar's IDs, its identity, a list of the gateways and proxies, and the cluster's latest budget and revocations, for a restore. Give each its own: a second registrar refuses to start on it. The default is the unit's `StateDirectory` under systemd. Otherwise it is `larkspur-UID` in `$TMPDIR` or `/var/tmp`, where a registrar finds its own by `--name` and port, or without a name by `--listen`. It takes up to 65 KB for each ID a second. It needs no backup, and you should never copy it while its registrar runs.

The others make up for the IDs that one folder lacks. A host is known by its name, its machine ID and `$NODE_NAME`.

## Replacing registrars

**Replace one at a time, and there is nothing to do.** Both others of three accept it within a second, or three of the other four. A move and a new cluster need nothing either.

These waits are named in the same way, except the last, where `status` says that no controller leads:

| case | what ends the wait |
| --- | --- |
| One of three is replaced while another is down | The return of that one with its folder, or the word |
| One of three dies in the seconds or minutes in which a replacement copies the IDs | The return of that one with its folder, or the word, which gives up the IDs that only it has. After 30 minutes the replacement needs no copy |
| A restore names other registrars, and the old ones don't hand their IDs over | The word |
| No controller leads | A leader, since only it can take the word |

## Restarting registrars

A registrar first reads its folder, on up to 8 cores, and its votes don't count until then. From 6 s after its start, it copies from the others the IDs that it has missed.

It copies all of another's IDs instead, those of the last four minutes first, if its folder can't prove that it lacks no others. That is so if:

- the folder is new or damaged, or an earlier release wrote it
- that other registrar has restarted meanwhile, or the members have changed
- its host's wall clock has jumped by over 1 s in the last 30 minutes.

Restart one at a time, and wait until it prints `{"voting":true}`, or `larkspur status` shows it as `voting`. Nothing is then lost or refused. It says so once it has its copies, a majority has found it, and it has heard from the leading controller or from most dispatchers.

A folder can be copied after an orderly stop, so the next start must be recorded before it votes: by the leader and a majority of the registrars, or by both other registrars of three. That takes a second or two. If no controller leads, a registrar that is restarted in good order while another is down or restarting waits for a leader. A restart after a crash needs none. After a restore, the leader records no start while the client token waits.

A registrar that gets SIGTERM serves for 2 s more while a dispatcher is connected, and for as long as another is copying it.

| load, or fault | it says that it votes after |
| --- | --- |
| light | 6.5 s |
| 300,000 IDs a second | 33 to 39 s, on 3 cores that it shared with the others. It reads 10 GB, so a slow disk adds to that |
| the same, if it copies all | minutes. It took over 10 on cores that were overloaded |
| another of three is down | the same. If its folder lacks IDs, 30 minutes, though its votes count from 6 s |

After a majority has restarted together, the Go client is served from 6 s on, and undated requests from 8 s, or once the folders have been read. An outage of up to 4 s counts towards those 8, if one registrar and every dispatcher stayed up. A request that may be from before then is `unavailable`, as is the first on an HTTP/1.1 connection from before then, or on an HTTP/2 one that has been silent since. If no node reaches a registrar within 2 s of its start, these times count from when one does.

While a registrar is down, a dispatcher that connects to the others wins no ID for about 0.3 s, or for up to 5 s if no other dispatcher is still connected.
