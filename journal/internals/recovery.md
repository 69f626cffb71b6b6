# Inside recovery and changes

The exact rules behind [recovery](../../docs/recovery.md), [members](../../docs/members.md), [`apply`](../../docs/apply.md) and the providers, as they stood at `b226347a`.

## Controllers

Its log and `/healthz` say whom it is waiting for. One that is recovering, or hears from no leader, isn't ready on its health port, and raises `LarkspurControllerMissing`. Restart no other meanwhile.

**No saved version is lost while fewer than half of the controllers have lost data at one time.** A controller counts as whole again once it has recovered.
If a majority have lost data, they wait or halt.

- A damaged `raft.db` counts as a lost disk. The controller renames it to `raft.db.damaged-N`, which you may delete. While that is there beside no log, `--new-cluster` founds nothing.
- On I/O errors a controller exits. Mend the disk, or move the file away.
- A controller with another cluster's folder takes no part, and says so. Empty its folder, and restart it.
- A controller that a running cluster counts as a member founds nothing, whatever its flags. Nor does one that has seen its registrars led by another cluster, until you restart it.
- If a machine is gone for good, start a new one with the same address and flags and an empty folder, or move the controller.
- If one of three is down and another has restarted, nothing is saved until the first is back, or replaced at its address. Failing that, restore. Five controllers ride this out.
- A budget cut that was saved before the majority was lost is still carried out, by any controller that has kept running.

Controllers whose disks are from before a change of members or a restore take no part, even if they all return together. So when most controllers restart, they first ask a majority of the registrars, or most of the dispatchers that were running.
A registrar that has restarted or is stopped counts after about 2 s, but one whose host is silent doesn't. If those hosts and the dispatchers are gone for good, restore with other registrars.
They also wait 2 s for any other controller to reach them, and so does a founding. If they were cut off and did lead, they stop once a present controller reaches them, and what they saved is lost.
A change of the controllers also marks each rented machine, which keeps the old ones from renting even where no registrar remembers it.

## The halt

The halt keeps controllers that have lost saved versions from acting on an old budget or pool. Each dispatcher tells the leader which version it uses, each registrar keeps in its folder the latest that it was told of, and the cloud
shows which versions launched, marked and released machines, for as long as it lists them: on EC2, until about their end. So a release marks a few of the machines that stay, too. If the controllers lack such a version, however old, they halt: they save nothing, send dispatchers nothing,
and leave the cloud alone. Running dispatchers keep serving, but one that restarts can't. Every command, `/healthz` and the log say
`saved versions were lost`, and `larkspur_controller_recovering` is 1.

Restarts don't end a halt. Restore from the latest that you have: a disk that turned up, a backup, or any controller's folder
as it is, which accepts the loss. If the cloud was the only evidence, check the budget, which it doesn't record.

That evidence must come in time. So if most controllers restart, the cluster rents nothing and accepts no earlier token until most registrars have shown [a keepsake that counts](../one-wait.md).
One whose registrars have never run doesn't wait. `larkspur status` and `LarkspurRestoreUnconfirmed` show the wait, and `larkspur confirm-restore` ends it if the registrars can't be started.

After a majority has restarted, over 1,000,000 version numbers are skipped, so that none is used twice. A loss that leaves no evidence goes unnoticed.

Stop the dispatchers before you found a new cluster, or they halt it.

## Counting the cloud

A leader rents only on saved proof that it knows the whole bill. After a founding, a restore or a majority's restart it has none, since machines may run that its log lacks and the cloud doesn't list yet.
The proof is a whole listing that began one lag later: 5 minutes on EC2, `list_lag` + `by` on a simulated cloud with habits, and at once on one without. Any restart of a lone controller is a majority's.
Meanwhile the machines serve, a budget cut is carried out, and none is released as spare. `larkspur status` says how long renting still waits, and a change of leader doesn't start that again.

To skip the wait at a true first start, give every controller `--first-cluster` beside `--new-cluster`. That is your word that no earlier cluster has rented under this tag, or its pattern. The leader then rents after one listing, unless that shows another cluster's machines.
If your word is wrong, the bill can be over the budget until they are listed. Take both flags off after the first start. `--first-cluster` can't go with `--new-cluster-until`.

A restore also waits out a `minimum_bill` of over a minute, since listings drop machines that are still billed.

The count includes the machines that other clusters then have under the same tag, or at a founding under any tag of the same pattern with `{id}`, except those clusters that this one had seen appear after it. It never ends them, and rents only with the rest of its budget. `larkspur status` names those clusters and their bill.
To get that money back, restore the lost cluster's backup, or end its machines at the cloud. Give a cluster that lives on a tag of its own.

## Confirming a restore

The file holds the settings and the last versions, and nothing that lets anyone connect. It is at most 1 GiB. The command won't replace a backup whose version the controllers have lost, or another cluster's. To restore, stop **every** controller, and run

A majority isn't enough, since a rollback, or an earlier release's cut, waits for no registrar: the one that is silent may be the only one that heard of it.
The machines that already run keep serving, and a budget cut is carried out. If the registrars are running, they confirm it before any dispatcher hears of the restore, and you have nothing to do.

| case | what happens |
| --- | --- |
| A registrar is down, has a blank folder or one from before the backup, or has a new address | It confirms nothing, however long the wait. Any cut or revocation that it knows of still holds |
| The leader changes, the controllers restart, or a backup from the wait is restored | The wait goes on |
| You issue a token during the wait | It is good at once |
| You apply a file during the wait | It is refused if it changes the budget or a price, lets a revoked tenant in, or raises a version's weight, since it may be from before a cut or a rollback. Apply it again afterwards, or use a command or `--overwrite`, which count as your latest word |
| A change by HTTP has no ticket or base version during the wait | It is refused, unless it is a budget cut or a revocation |
| Such a cut, or a file, sets the budget after a restore, and the cluster then hears of a budget that it lacked | The lower of the two holds, since nothing shows which you gave last. To raise it again, use a command or `--overwrite` |
| Callers use the cluster's own client token, or none | They wait too, since you may have revoked the tenant `default`. |
| A tenant calls during the wait | It gets `unavailable`, and is served again once the restore is confirmed. A Go client can't connect with a tenant's token, and its queries with the client token are refused |
| A machine is lost during the wait | It isn't replaced until the restore is confirmed |
| A registrar or a dispatcher turns up after the confirmation, and knows of a cut or a revocation | That takes effect then |
| Every registrar was down or cut off from a change until the controllers were lost | Its command failed, and they confirm the restore. If the cloud then shows a later version, as it does after a cut that released some of the machines, the wait begins again before anything is rented. Otherwise the change holds only once a controller's folder or a running dispatcher tells of it. So take a backup after a change that you make with no registrar up |

## What a restore keeps

- Choose the survivor with the latest version. A backup that is older than the folder's log, or from another cluster, is refused without `--force`.
  A restore from a backup sets a damaged log aside. A raise of the budget that a survivor's log doesn't show as saved holds only if another folder, a dispatcher or a registrar does. An earlier release's log can't show that, so there the raise is kept while the restore waits, and dropped at its end unless they have shown it.
- **A budget cut stays cut, and a revoked or replaced token stays void,** through any number of restores, while the backup, any controller's or registrar's folder, or any running dispatcher knows of it. So leave those as they are.
  The operator's latest word holds, but a restore never raises the backup's budget or lets anyone in. A tenant whose token was replaced needs a new one. `larkspur versions` names what was kept.
- **So do the other facts,** whenever their witness turns up: that the model is real, the default model's name, the tags that machines may have, raised prices of on-demand instance types, and launches that may still land. Those keep their money.
  No old settings file starts one of the latest 256 rolled-back versions again. If the backup itself wants one, the model takes the weights that the informant's aimed for. An informant of an earlier release doesn't know those, so the version then returns, and the restore says so.
  If nothing knows the default model's name, and workers run several real models, none serves until you stop the others' workers or give a catalog that names it.
- Each version keeps its configuration, even if the backup is from before its first load.
- Other changes made since the source are lost.
- **A restore is a rollout from what runs to what the backup wants.** A version that the backup lacks goes on serving, on rented, shared and your own machines, and gives up its weight as the backup's versions get machines. `larkspur models` shows it as rolling back. To keep it, roll it out again.
- **The pool comes from the cloud's listings, and not from the backup.** The cluster's machines are rated while they serve, and join it as they are listed, those that serve first, as far as the budget allows.
  Those of a type that the backup lacks serve until they have been replaced. Those of a model that it lacks or retires are released. If the backup is from before the models shared machines, the shared ones serve the versions that it lists until they have been replaced.
- The cluster keeps its name. The version number jumps to the time in milliseconds, or further if a folder, a dispatcher or the cloud knows of a higher one.
- The registrars stay the latest that the backup, a folder, a running dispatcher or a registrar knows of. They then hand the IDs over to those in the restored controller's `--registrars`. A list that names only ones which the cluster has had since it first changed them counts only if most of it runs, and most of the latest have stopped.
  If the hosts of most old registrars refuse connections, nothing is handed over: the new list acts as if it had restarted, and running dispatchers exit and must be started again. A firewall can refuse too, so queries with IDs wait for `larkspur members forget`. So they do if most registrars have lost their folders.
  **If those hosts are silent, no query with an ID is answered until you run `larkspur members forget`.** Run it only once they can't be serving behind a partition. Registrars that still have another leader are left to it.
- If most of the folders were another cluster's, as after a mistaken `--new-cluster`, that cluster's machines join the pool or are released.
- The controllers become those in its `--controllers`. Give them all that list, and if their number changes, restore with `--members 5`.

## The Helm chart

Give callers the Secret `larkspur-client`, which has `ca.crt` and `client.token`. **Every other Secret can change the cluster or pose as a node.** Whoever may create pods in the release's namespace can mount those, so copy this one to the callers' own namespace.

In the cluster, callers use the Service `larkspur`, with REST on port 8000 and gRPC on 8001. It keeps them in their own zone while that has a ready dispatcher.
A Service gives each connection to one dispatcher, so a gRPC caller does better with xDS. `larkspur-dispatcher:8001` names them all, for a library that has none.

The values `settings` and `catalog` are the files that found the cluster, and each install, upgrade and rollback gives them to `larkspur apply`, by a Job that tries again until there is a leader. Commands work too. Raise the demand:

The chart refuses to change the node protocol, the controllers' storage, or the number of controllers or registrars, before it changes anything. Under `helm template` it can't see what runs, and checks only the registrars' number. For a larger disk, edit each PersistentVolumeClaim. Don't use `larkspur members` on it, since the members' addresses already outlast their pods.

Only controllers that rent have a token for the API server, with these rights. The pods meet the `restricted` Pod Security Standard.

By default the chart makes the Secret `larkspur-tokens` and an authority once. Each controller, registrar and dispatcher gets a certificate that is good for that pod only. A sidecar, which listens on no port, picks it from the role's Secret, so the node can read no other key. Workers share one certificate.
With `credentials.tokens: existing`, make the first yourself, from the `*.token` and `*.sha256` files of `larkspur certs`. With `credentials.certificates: existing`, make a Secret `larkspur-ROLE-tls` for each role, with `ca.crt`, `tls.crt` and `tls.key`. With `cert-manager`, `credentials.issuerRef` issues those. Either way, a role's pods share its certificate. `larkspur-client` has only what the chart made, so hand callers the rest yourself.

**With Argo CD, or anything else that runs `helm template`, leave neither at its default, `chart`.** Such a tool can't read the Secrets that exist, and would make new ones at every sync, so the chart refuses to render. For xDS callers, also set `credentials.discoveryKey`.

Each role's pods are spread over zones and nodes, where there are several. A dispatcher takes its zone from its pod's label `topology.kubernetes.io/zone`.

## Apply

A refusal exits with 3, and names the field and its three values. Put the cluster's value in the file, or replace it with `--overwrite FIELD`, which covers all inside the field, as `models.ads` does. Keep that flag out of automated jobs.

- **What the leader decides is never a change or a conflict:** a rollout's steps, its own rollback, measured mixes and shares, an automatic demand, and floors that are over.

A file can't bring back a budget that was cut, a tenant that was revoked or a rollout that was rolled back, even if it was a file that did so. To do that on purpose, raise the file's `revision`, a whole number that is 0 by default.
A version counts as taken back if its rollout was rolled back, or if it lost all its shoppers to an earlier version, as an arm does that is ended. No old file can then raise its weight, by any amount. That holds after the model has been retired, too.
The cluster remembers its budgets and its highest revision, also through a restore. After 64 different ones, or an upgrade from 0.5.0 or earlier, every raise by a file needs a higher revision. It remembers each model's last 64 versions that were taken back, and 256 of retired models. A restore keeps the backup's, and the cluster's latest 256.

A file with a lower `revision` than the last is refused. Without revisions, an apply that is delayed still can't follow a later one, but a command that is run anew counts as new. So if your deployment jobs may run out of order, number its files.

A cluster that release 0.5.0 or an earlier one founded has no last file, so every field that differs is refused, and a tenant or model that the file lacks stays. Apply its export first, and then edit that.

| key | meaning | default |
| --- | --- | --- |
| `canary`, `bake` | as in a rollout, with a share in place of a percentage. 0 skips the canary. They are saved, and count for the versions that later files bring. Only `larkspur rollout` changes one that is under way | 0.05, `1m` |

| if | then |
| --- | --- |
| You change `per_row`, `per_query` or `repeat` | They can change scores, so `apply` refuses unless the file names a new version too. The old version keeps its own, also after a rollback |
| You change `sample_file` | It needs no new version. Each machine takes it when it next loads the model |
| `larkspur rollout` brings a version | It takes the settings of the version with most weight |
| An entry of `versions` has any of the four | It has those, and none of its model's |

A stage's own demand is 0 by default. Where other models share the file's demand, write that out as `demand_qps: 0`, so that no model loses its callers' machines by becoming a stage.
`larkspur demand` and `larkspur floor` take a pipeline's name in `--model`. They need no name for the only pipeline, if the default model is a stage with no demand of its own and no model has a share.

A file is refused with the line at fault, and nothing changes, if:

- a stage or a fallback names no model of the file, or names a pipeline, which could make a loop;
- a pipeline has the name of a model or of another pipeline;
- nothing gives an input: a first stage has a `score_input`, or two of the models' catalogs have different `features`;
- the deadline is too short to give each stage its quickest batch.

The leader holds every command to the same rules. So `larkspur retire` is refused for a model that a pipeline uses, and a rollout can't add a model under a pipeline's name.

## EC2

Use types built on the Nitro System: a running instance of an older kind may never see the tag that names it.

Its user data runs the worker, and ends the instance when the worker ends, as an orphaned one does. The worker reads its name, type, seat and dispatchers from the instance's tags, and looks there for an interruption notice every 5 s. The instance needs no IAM role.

| flag | meaning |
| --- | --- |
| `--ec2-cluster TAG` | The value of the tag `larkspur:cluster`. Give each cluster its own, since the IAM policy goes by it. In `shop-{id}`, `{id}` stands for the random name that the cluster draws and saves at its founding. It counts what earlier clusters of that pattern have left, so give each live cluster a pattern of its own. The policy then needs `StringLike` and `shop-*`. The tag is saved, and a controller with another stops when it comes to lead, unless the budget is 0 and every machine has gone. After a restore, the leader lists every tag that the cluster is known to have had since the backup, and may have any of them. Its instances under a tag that nothing remembers count as a lost cluster's |
| `--ec2-subnets ZONE=ID,…` | Where to launch, with at most one subnet in each zone. A type with `zones` uses its zone's subnet, and any other goes to whichever EC2 picks, so then `ZONE=` is optional. Default: the template's subnet, or the zone's default one |

In a new catalog, a type without `instance_types` keeps its own, and stays spot or on-demand.

| the type | its machines |
| --- | --- |
| only gains instance types | stay |
| loses one | are all replaced, as the budget has room, and serve until then |
| loses one, and gets a quicker profile | would be rated too high meanwhile, so the change is refused. Give the type a new name too, or change the profile once they have been replaced |

A model version may have instance types of its own, from the catalog of its rollout. The cluster's catalog then leaves those alone, and `larkspur price` applies only to versions with the same instance types and market.
Where versions differ, name one, as in `larkspur price ranker/1:small 0.06` or `larkspur catalog FILE --model ranker/1`.

The leader launches by `CreateFleet`, with a saved client token. Spot uses `price-capacity-optimized`. It lists by `DescribeInstances` every 2 s, and ends only instances that it has seen with the cluster's tag. For one lag after a restore, or a founding under `{id}`, that listing has no filter.

If EC2 refuses to end an instance that a budget cut evicts, as under termination protection, the leader ends others in its place. The protected ones then serve, as far as the budget holds them.

The leader holds a request's money until it knows what the request launched.
After a launch that got no reply, or server errors, it waits until EC2 answers a repeat, all the launch's machines have ended, or 50 minutes have passed under one leader. For the last 25 of those it sends no copy, so every signature has expired and the listings have caught up.
A launch that was open at a restore keeps its money likewise, for up to 25 minutes. If it is in the version that was restored, the leader repeats it after the count, which usually settles it.

An instance that EC2 has listed, and then denies knowing for 10 minutes, has ended. One that it has just launched and never listed keeps its money for a day. A `--ec2-list-lag` of over 5 minutes lengthens the 10 minutes to twice the lag, and the other waits with them.

- **Counting the cloud stops renting for 5 minutes.** An earlier launch that nothing remembers, and that EC2 carries out or lists even later, counts only from then. An instance that a restore finds without a name is released after that wait.

## Pods

A Pod on a lost node stays terminating until you delete the node. If it holds a cut up for 26 s, other Pods go in its place, for up to half of the budget.

The hold has a cost. A budget cut deletes its Pods at once, and stays pending until their hold is over. On a full budget a lost Pod's replacement waits as long, so leave room for some. A new leader begins the running holds again.
Each Pod takes a call to delete. With all of Kubernetes on three cores, about 110 ended each second, so a cut of over 1,000 Pods can take more than 10 s before its hold begins.

Each of these is a notice. The Pod serves on while its replacement boots, and is then deleted with 2 s of grace.

| event | the notice lasts |
| --- | --- |
| It is evicted or deleted | for its grace period, which is 2 minutes by default |
| Its node gets one of `machines.taints` | as long as that value says |
| Its PodTemplate changes, as in an upgrade | an hour. A quarter of a type's Pods go at a time, and no more follow until the new ones are ready |

A Pod that outlives its notice, as when a taint is withdrawn, is released all the same.
A Pod that is still pending a minute after its type's `boot` is released, and other types stand in. They also do when a ResourceQuota or an admission rule refuses a Pod. The leader logs Kubernetes' reason.
A Pod that has failed is kept for its logs until 2 minutes after its hold.

While the API server is down, the cluster serves on the Pods that it has, and a cut stays pending.

Each Pod is made behind a scheduling gate, where it gets no node. The leader then writes the request's **receipt**, a ConfigMap that names those Pods by UID, and lifts only their gates.
So a call that arrives late or twice starts nothing. At worst it leaves a gated Pod, which the leader deletes within about 15 s.

A quota on ConfigMaps must allow one for each request that still has a Pod. While Kubernetes refuses receipts, no Pod starts, the leader logs the reason, and it tries again every 30 s.
Such a request holds up no budget cut. Its money is free at once, or within about 15 s if an earlier call got no answer or the leader has changed.

`kubectl get pods -L larkspur/machine,larkspur/spot` shows which machine each Pod is. A type's `zones` become a node selector on `topology.kubernetes.io/zone`.

## Members

A controller takes about a second to copy the log. A registrar takes as long as after a restart.

A change is refused if another is under way, if the new node doesn't answer the leader, or if those that answer would be no majority.

| it waits for | what to do |
| --- | --- |
| dispatchers to hear of it | Half of them must, also before a controller is removed or moved. Use `larkspur remove-dispatcher` on those that have stopped |

Once you have changed the members, the saved lists decide, and flags are only seeds. Workers, clients and the cloud hold neither list.

- A dispatcher that starts needs one running controller in its `--controllers`, and a command needs one in `--admin`. A removed controller will do while it runs. Update both before you stop the last that they name.
- A controller's own entry in `--controllers` must be the address under which it was added.
- When most controllers restart together, each waits for any address in its `--controllers` that has never been a member, so take out a newcomer that you didn't add. A lone controller waits for former members too, so list only itself there.
- Bring a controller's flags up to date before you restore it.

A removed controller takes no part, and says so. Delete its folder and any copies. The leader keeps dialing the last nine removed addresses.

## Commands

| to see | run |
| --- | --- |
| the last 256 saved versions, the last 256 that operators made, and the reason for each | `larkspur versions` |

Every change takes `--dry-run`, which shows the pool, its price and its rating before and after, and saves nothing. `BEFORE` has the rating of the machines that serve now, and `AFTER` that of the planned pool once it has booted.

**A command never undoes a later change.** If another operator has changed the same setting since your command began, your command fails and saves nothing. Settings whose order matters count as one: a price and a catalog, a model's demand and its floors or its rollout, or the common demand and one model's.

| role | how many | needs | ports in the example units |
| --- | --- | --- | --- |
| controller | 3 or 5 | a disk for its log, and 768 MiB, or 4 GiB for 1,000 models on `demand auto`. It uses a quarter of its host's cores (or of `GOMAXPROCS`), and two at least | 7000 for nodes, 7001 for operators |

A dispatcher without `--name` is named `HOST-PORT`, or `HOST-IP-PORT` if it listens on one IP address, so a restart takes its old place. Give it a `--name` if it listens on port 0 or its host name changes, as a pod's may.
Without `--advertise`, one that listens on every interface tells the others its address that leads to the controllers.

A host name with several addresses stands for all of them, in `--dispatchers` and in a dispatcher's `--controllers`. Each registrar needs its own. A node that can't connect to a peer for 3 s logs why.
