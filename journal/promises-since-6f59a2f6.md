# What `f31c3cef` promises beyond `6f59a2f6`, and what it weakens

Model-written from the difference in README.md, CHANGELOG.md and docs/, by a reader who wrote none of the code. Nothing here was checked by a run.
N is a new or stronger promise, V a weaker one or a new limit, and Q a contradiction. A source is a page of docs/, with the start of a heading.

## 1. New or stronger

### Files

- **N1.** `apply` changes only the fields that differ from the last file, keeps what a command set, and refuses a field that both changed, unless `--overwrite` names it. It is one version, or saves nothing. (apply, top; What an apply does)
- **N2.** `export` has no tokens, applying it changes nothing, and it founds an equal cluster. It needs a token on loopback too. (apply, top; admin-api, top)
- **N3.** `apply --wait` returns once every rollout has ended and every model has machines, and fails if a version of the file was rolled back. (apply, top)
- **N4.** `diff` exits 0 for no difference, 1 for a failure, 2 for changes, 3 for a refusal and 4 for drift by commands. (apply, What an apply does)
- **N5.** What leaves the file leaves the cluster, and what a command added stays. A new tenant has no token. What the leader decides is never a difference. (same)
- **N6.** Without a higher `revision`, no file brings back a budget that was cut, a revoked tenant or a rollout that was rolled back, also through a restore. A lower revision is refused, and a delayed apply can't follow a later one. (apply, Older files)
- **N7.** Each `helm upgrade` applies the values that changed, and undoes no cut. (kubernetes, Upgrade; CHANGELOG)

### Pods

- **N8.** A Pod counts at its type's price from before it is made until `machines.hold` after its end, pending or terminating too. A cut deletes its Pods at once, and is pending until their hold is over. (pods, What the budget covers)
- **N9.** An eviction, a termination taint or a changed PodTemplate is a notice: the Pod serves while its replacement boots. A quarter of a type's Pods are renewed at a time, and no more until the new ones are ready. (pods, When a Pod must go)
- **N10.** Other types stand in for a Pod that stays pending or is refused. Without the API server the cluster serves on. (same)
- **N11.** A late or repeated call starts nothing, and a stray gated Pod goes within about 15 s. No Pod is made under its template's price. (pods, What the controllers make; Without the chart)
- **N12.** The controllers touch only objects with their label. Each controller, registrar and dispatcher has a certificate for its own pod. Uninstalling ends the rented Pods, and another install resumes the cluster. (pods, Rights; kubernetes)

### IDs and saved versions

- **N13.** A copy on or behind an open connection is covered for any time, where it was 20 minutes. A silent connection is kept for a day. (ids, What is covered; CHANGELOG)
- **N14.** Under about 35,000 IDs a second, the last 4 million are remembered for up to an hour, which covers a library's resend, and lets a caller that stood still be served. (ids, What is covered)
- **N15.** Controllers with disks from before a change of members or a restore take no part, even if all return together. A restore tells the old registrars to grant no more. (recovery, Replaced controllers; Backup and restore)
- **N16.** An outage of up to 4 s counts towards the 8 s for which undated requests wait. (ids, Restarting)

### Callers, models and figures

- **N17.** A stopping dispatcher ends HTTP/1.1 connections with an answer, so a busy client loses nothing. Stale calls that queued behind a paused gateway are refused. (api; CHANGELOG)
- **N18.** `/config` is the server's own, the statistics list every model, and the repository's index is served. A stream's queries without IDs are answered in order if their deadlines are within a tenth. (api; stock-clients, Triton's tools)
- **N19.** Real servers can be shared, and a running cluster can begin to share while its machines serve. Controllers send only names, and an answer that names another model or version is thrown away. (shared-machines)
- **N20.** A version that fails, hangs or crashes is rolled back, and on a shared server runs on one machine at a time until it has scored 10 queries. Each version's speed is measured. `drain` moves copies first. (shared-machines)
- **N21.** A version with no canary is rolled back if its rented machines fail to start three times. (rollouts, What a rollout)
- **N22.** A role's bounds shrink with its memory limit. (security, Memory)
- **N23.** `wanted_machines` and `wanted_dispatchers` give an autoscaler its replicas, even with no provider. (metrics, Scaling your own)
- **N24.** The median `peak` has 99.99% in time, a dispatcher takes 0.5 to 0.7 of HAProxy's CPU, and an idle cluster adds under 1 ms. (README)

## 2. Weakened, or newly limited

- **V1.** An ID can be answered twice after a restore that reaches neither a running dispatcher nor most of its registrars. (promises, Where the promises end)
- **V2.** A library's resend that comes later than its ID is covered is answered again. (same; known-issues)
- **V3.** Replaced controllers can still lead, with the old tokens, if no registrar that answers remembers the change. That was a known bug, and is now a limit. (promises, Where the promises end)
- **V4.** A restarted majority of controllers saves nothing, not even a cut, while most registrars' hosts are silent and most dispatchers are gone. It used to need nothing. (recovery, Replaced controllers; CHANGELOG)
- **V5.** An ID may stay a duplicate for an hour, where it was 235 s. While a registrar is down, a dispatcher that connects wins no ID for 0.3 to 5 s. (ids)
- **V6.** On Pods a cut is pending for the hold, 3 minutes by default, and each new leader begins the holds again, with no bound. On a full budget a replacement waits as long. A cut of over 1,000 Pods can pass 10 s. (pods, What the budget covers)
- **V7.** The budget leaves out what nodes really cost, and a Pod that was deleted by force or lost its label. (same)
- **V8.** An ordinary `helm upgrade` may lower the rating unless the budget has a quarter to spare. A refused apply leaves half an upgrade, and `helm rollback` applies no settings. (kubernetes, Upgrade)
- **V9.** Without revisions, a pipeline's older job that is run anew counts as new. (apply, Older files)
- **V10.** Any caller can read a model's configuration, with any secret in it. (CHANGELOG)
- **V11.** A dispatcher or proxy won't start under 512 MiB, nor a worker or registrar under 128 MiB, nor with a `--max-keys` that doesn't fit. (security, Memory; CHANGELOG)
- **V12.** Typed gRPC queries for a Triton model are answered raw, the server's name and error text change, and a stream's queries without IDs wait for each other. (CHANGELOG)
- **V13.** A small pool's rating may be "far lower", where it was at most a third. Sharing costs an accelerator 15% or more, where it was 7%. (planner, The rating; shared-machines)
- **V14.** A version that begins to crash after 10 queries may take every server that holds it. Sharing can't be ended. "A flood changes neither the others' parts nor the pool" has lost its second half. (shared-machines)
- **V15.** The headline is now the median run, and the worst has 98% in time, where it had 99.97%. On shared hosts 97% are in time, where the median was 99.61%. (README)

## 3. Contradictions

- **Q1.** With no canary, a version whose machines fail to start three times is rolled back, but also "is retried until you roll it back". (rollouts)
- **Q2.** Only clusters of 0.4.0 or earlier are said to lack a last file (apply, Older files), but `6f59a2f6` kept none either.
