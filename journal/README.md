# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and what was chosen. An entry describes the code as it was when the entry was written,
so check its status below before you rely on it. The [manual](../README.md#the-manual) describes the product as it is today.

A status of *stands* means that the code still follows the decision, though its names and constants may have changed. [bugs/](bugs) has a short report on each bug that was found.
Entries name the releases by their commits: `ea6c255` is 0.1.0, `ae0c69b` is 0.2.0, `c2b517d` is 0.3.0, `970dbd39` is 0.4.0, `6f59a2f6` is 0.5.0 and `ad381864` is 0.6.0.

To learn the design, read [job-and-target](job-and-target.md), [cells](cells.md), [two-policies](two-policies.md), [half-an-hour-of-ids](half-an-hour-of-ids.md) and [ledger](ledger.md), in that order.

## The job, and measurements

| entry | decision | status |
| --- | --- | --- |
| [job-and-target](job-and-target.md) | The figure to lower is dollars per billion in-time answers | stands |
| [first-version](first-version.md) | KAIROS on a real cluster is the first baseline | history |
| [stalls](stalls.md) | What it took to go from 30,000 to 300,000 queries a second on one host | history |
| [separate-hosts](separate-hosts.md) | The peak on separate hosts, and past it | history |
| [stock-callers-on-separate-hosts](stock-callers-on-separate-hosts.md) | Stock callers and real zones, on separate hosts | history |
| [ordinary-hosts](ordinary-hosts.md) | The handling of delay, tried on shared hosts | history |
| [last-runs](last-runs.md) | Every run behind the newest figures | history |
| [past-runs](past-runs.md) | The measurements of earlier releases | history |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.4.0 cost in CPU and money | history |
| [a-lighter-bench](a-lighter-bench.md) | What the bench's own generators and workers cost, and each cure's gain by itself | stands |
| [where-the-time-goes](where-the-time-goes.md) | The main job's hops, and what machines, dispatchers and registrars spend their time on, on one host and on 53 | history |
| [beside-the-control](beside-the-control.md) | larkspur beside a plain stack on 16 and 53 hosts, with a zone cut off, and with a loss of power at every node | history |
| [full-size-on-separate-hosts](full-size-on-separate-hosts.md) | The peak on 52 hosts beside a control that holds, and what ends first past it | history |
| [the-peaks-cpu](the-peaks-cpu.md) | Why the peak takes more of the dispatchers' CPU than in 0.6.0, and the prefetches that the processor dropped | stands |
| [stock-cpu](stock-cpu.md) | Where a stock query's CPU goes, what didn't lower it, and a flood of wide calls | stands |

## Cells and routing

| entry | decision | status |
| --- | --- | --- |
| [cells](cells.md) | Each worker belongs to one dispatcher, which knows it exactly | stands |
| [routing](routing.md) | Clients spread products by the cells' announced weights | stands, within a zone first ([spilling-between-zones](spilling-between-zones.md)) |
| [subsets](subsets.md) | With over 8 cells, a client uses a subset of them | stands, and [subsets-by-version](subsets-by-version.md) extends it to many versions |
| [subsets-by-version](subsets-by-version.md) | Each model version has a subset, and pings carry only what has changed | stands |
| [spilling-between-zones](spilling-between-zones.md) | A query stays in its zone, and a zone spills only its excess | stands |
| [control-at-scale](control-at-scale.md) | Work off the query path must not grow with the square of the cluster | stands |
| [stalled-dispatchers](stalled-dispatchers.md) | The Go client moves a query whose dispatcher stalls | stands |
| [starved-dispatchers](starved-dispatchers.md) | What clients do about a dispatcher that seldom runs | stands |
| [hang-ups](hang-ups.md) | A client that ends a query closes the connection first | stands |
| [portable-client](portable-client.md) | The Go client builds on other systems, and in other modules | stands |
| [one-hop](one-hop.md) | Stock callers' models have a home in every cell, and loops are paced by their bytes | stands |
| [pipelines](pipelines.md) | A pipeline is one call that starts others, and refuses a later stage's excess on arrival | stands |
| [what-a-pipeline-declares](what-a-pipeline-declares.md) | A pipeline has one form and one list of rows, in place of three inferences | stands |

## Matching queries to machines

| entry | decision | status |
| --- | --- | --- |
| [matching](matching.md) | Batches merge and split queries to fit their deadlines | its policy is now `pack-by-load`: see [two-policies](two-policies.md) |
| [two-policies](two-policies.md) | The default policy keeps no estimate of the load | stands |
| [pack-mechanisms](pack-mechanisms.md) | Which of the first policy's mechanisms earned their place | superseded by [admission](admission.md) and [two-policies](two-policies.md) |
| [other-workloads](other-workloads.md) | Mixed deadlines, and other workloads that the policy wasn't tuned to | its workloads stand, and [two-policies](two-policies.md) has today's policy |
| [admission](admission.md) | Admission goes by what is observed, and not by past misses | stands |
| [learning](learning.md) | A dispatcher learns each machine's speed, noise and knee | stands |
| [hiccups](hiccups.md) | A slowdown changes a rating or a knee only once it has lasted | stands |
| [erratic-models](erratic-models.md) | The model of a machine allows for throttled and erratic servers | stands |
| [whole-queries](whole-queries.md) | Queries that can't be split have a queue of their own | stands |
| [tenants](tenants.md) | Tenants share whatever is short by their weights | partly replaced by [one-fair-queue](one-fair-queue.md) |
| [sharing-machines](sharing-machines.md) | A free slot takes the most urgent version that its machine holds, and a flooded one yields | stands |
| [one-matcher](one-matcher.md) | Each version on shared machines has the usual policy, and cuts its lists by how crowded they are | partly replaced by [one-fair-queue](one-fair-queue.md) |
| [short-answers](short-answers.md) | Lists are cut by the work that waits, and trimmed again before any refusal | partly replaced by [one-fair-queue](one-fair-queue.md) |
| [baselines](baselines.md) | The policies that larkspur is compared with are tuned | stands |
| [a cost for each query](a-cost-for-each-query.md) | A batch's time has a part for each query, and the matcher counts work and splits only where it pays | stands |
| [learning a machine's curve](learning-a-machines-curve.md) | Pairs of batches correct a type's curve, which the leader saves and rates by | stands |

## Delay and overload

| entry | decision | status |
| --- | --- | --- |
| [slowness](slowness.md) | Four mechanisms deal with every kind of delay | stands, as [protections](protections.md) amends it |
| [protections](protections.md) | Ejection, hedging and the concurrency limit must each earn their place | stands |
| [margin](margin.md) | Spare capacity buys margin against stalls | the idea stands, and [two-policies](two-policies.md) has today's rule |
| [margin-and-cpu](margin-and-cpu.md) | Short batches cost CPU, so margin gives way when CPU is short | stands |
| [short-stalls](short-stalls.md) | Short stalls and starved hosts | history: [slowness](slowness.md) has today's mechanisms |
| [strain](strain.md) | A dispatcher whose host can't keep up | superseded by [slowness](slowness.md) |
| [falling-behind](falling-behind.md) | Why a cluster that fell behind stayed behind | history: [slowness](slowness.md) has today's mechanisms |
| [lasting-stalls](lasting-stalls.md) | A small cell on stalling hosts leaves time to hedge | stands |
| [deaf-clients](deaf-clients.md) | A client that never reads is no longer read | stands |
| [input-limits](input-limits.md) | Every input is counted before it is decoded | stands |
| [yielding-by-lead](yielding-by-lead.md) | An overloaded shared model yields by what it has had, measured in its shortest deadline | stands |
| [one-fair-queue](one-fair-queue.md) | One fair queue divides a cell's measured capacity, and admission never reads the rating | stands |
| [ablations](ablations.md) | Which of a cell's mechanisms earn their place | stands |
| [the-hosts-gate](the-hosts-gate.md) | Each loop admits queries by its measured cost. It replaces the rule of [overload](overload.md) | stands |
| [floods](floods.md) | Why a Go client's flood broke the promises, three designs for a refusal, and the lost seconds near a loop's limit | stands |
| [full-cells](full-cells.md) | With hundreds of clients, reads and writes fill a loop, and cutting lists saves too little of it | stands |
| [flat-goodput](flat-goodput.md) | What is left past a dispatcher's CPU, and the bound that refusals set | stands |
| [rations](rations.md) | A flooding Go client or proxy sends its excess without rows | stands |

## Query IDs

| entry | decision | status |
| --- | --- | --- |
| [registrars](registrars.md) | A majority of registrars grants each ID to one attempt | stands, as [one-response](one-response.md) and [long-id-memory](long-id-memory.md) amend it |
| [one-response](one-response.md) | No fault allows a second response | stands, but for its lease file ([registrar-restarts](registrar-restarts.md)) and its times ([long-id-memory](long-id-memory.md)) |
| [registrar-restarts](registrar-restarts.md) | A registrar keeps nothing on disk, and abstains after a start | stands, and [long-id-memory](long-id-memory.md) adds the copy |
| [registrars-at-scale](registrars-at-scale.md) | One group of three registrars is enough | stands, with the figures of [long-id-memory](long-id-memory.md) |
| [long-id-memory](long-id-memory.md) | Registrars remember an ID for a minute, and copy each other | its times are superseded by [half-an-hour-of-ids](half-an-hour-of-ids.md) |
| [half-an-hour-of-ids](half-an-hour-of-ids.md) | Registrars remember for 30 minutes, and a vote belongs to one run | stands |
| [bounds-of-one-response](bounds-of-one-response.md) | The second responses that no design prevents | stands |
| [keys-on-disk](keys-on-disk.md) | A registrar keeps its IDs and its identity in a folder | stands |
| [dating-requests](dating-requests.md) | Each stock request gets a proved time of sending | stands, as [resends](resends.md) amends it |
| [resends](resends.md) | No design covers every resend, so gateways reset less, and registrars keep expired IDs while they have room | stands |
| [registrar-identities](registrar-identities.md) | A replaced registrar votes only on a proof that the old one can't, or on the operator's word | stands |
| [a-folders-clock](a-folders-clock.md) | No wall clock ages an ID or refutes an identity | stands |
| [voting-before-the-folder-is-read](voting-before-the-folder-is-read.md) | A restarted registrar votes from summaries of its files | stands |
| [a-cheaper-id](a-cheaper-id.md) | What an ID costs a registrar, and the simulator's price for it | stands |
| [silent-gateways](silent-gateways.md) | A gateway's or proxy's last IDs are kept until there is proof that its answers can't leave | stands |
| [one-owner-for-a-query](one-owner-for-a-query.md) | One stage owns each query's ID, deadline and outcome for every protocol, and cells know no IDs | stands |
| [smaller-registrars-design](smaller-registrars-design.md) | Old IDs become 80-bit fingerprints, a restart copies from a bookmark, and timed IDs are refused under a floor | a design, attacked on paper and not yet built |
| [smaller-registrars](smaller-registrars.md) | Old IDs are 72-bit fingerprints, folders are read in parallel, and a restart copies only the gap | stands |
| [timed-ids](timed-ids.md) | An ID that carries its time is remembered, or refused by a floor, for ever | stands |

## Transport and stock protocols

| entry | decision | status |
| --- | --- | --- |
| [event-loop](event-loop.md) | Every role is a state machine on an event loop | stands, and [transport](transport.md) adds wide frames and more cores |
| [transport](transport.md) | A payload lands once, and leaves by reference | stands |
| [rows-by-reference](rows-by-reference.md) | Rows point at their bytes, and a batch is sent column by column | stands |
| [bursts](bursts.md) | Sockets avoid BBR, and a machine is sent no more than its link carries | stands |
| [bytes-and-cores](bytes-and-cores.md) | What a byte costs by protocol, and why payloads still pass through the dispatcher | stands |
| [dispatch-cost](dispatch-cost.md) | Where a dispatcher's CPU goes on small queries | stands, but for its pacing ([transport](transport.md)) |
| [fewer-writes](fewer-writes.md) | Replies and reservations share writes | stands |
| [runtime-tricks](runtime-tricks.md) | Which tricks below the language pay for themselves | stands |
| [datagrams](datagrams.md) | Batches could travel by UDP | removed: see [transport](transport.md) |
| [gateway](gateway.md) | Any dispatcher takes stock queries for the whole pool | stands, but for its servers ([stock-path](stock-path.md)) |
| [stock-path](stock-path.md) | The gateway serves HTTP and gRPC on event loops of its own | stands, but for their threads ([front-threads](front-threads.md)) |
| [wide-requests](wide-requests.md) | A stock request's bytes land once, and a flood's are never sent | stands, and [the-hosts-gate](the-hosts-gate.md) has today's rule for shedding |
| [stock-floods](stock-floods.md) | A gateway refuses a flood before it decodes it | stands, but for its rules ([overload](overload.md)) |
| [spending](spending.md) | All that a peer makes a gateway spend has an owner and a bound | stands |
| [overload](overload.md) | A gateway admits what each of its turns writes off | replaced by [the-hosts-gate](the-hosts-gate.md) |
| [front-threads](front-threads.md) | Fronts get only the threads that they need | stands |
| [load-steps](load-steps.md) | Gateways and very fast machines are ready for a sudden load, and small gRPC queries take less CPU | stands |
| [xds](xds.md) | Dispatchers steer stock gRPC callers, and hold their ejection off while gateways refuse | stands |
| [market-on-processes](market-on-processes.md) | What kept `bench market` from starting and ending, and what one host carries of it | stands |
| [protocols](protocols.md) | Dispatchers are planned and rated for the callers' protocol | stands, with the costs of [bytes-and-cores](bytes-and-cores.md), and [xds](xds.md) replaces our gRPC balancer |
| [error-texts](error-texts.md) | An error's text has at most 1,024 bytes | stands |
| [damaged-frames](damaged-frames.md) | No signal or damaged frame may make a role panic | stands |
| [a-dispatchers-cores](a-dispatchers-cores.md) | A busy dispatcher keeps one cell, and gives its writes to its other cores | stands |

## Workers and real models

| entry | decision | status |
| --- | --- | --- |
| [worker](worker.md) | A worker obeys one dispatcher at a time, and finds the next by itself | stands |
| [worker-processes](worker-processes.md) | Thousands of worker processes fit on one host | stands |
| [own-tensors](own-tensors.md) | A query may hold the model's own tensors | stands, but merging now [needs a declaration](bugs/w01-merging-needs-a-declaration.md) |
| [parameters](parameters.md) | Parameters and request bytes reach the model, and its own come back | stands |
| [stock-tools](stock-tools.md) | A configuration is pulled on demand, and Triton's example clients were run | stands |
| [model-views](model-views.md) | Each model's figures at 1,000 models, and a figure for an autoscaler | stands |
| [model-versions](model-versions.md) | One model version scores all of a query, and nothing is rounded | stands |
| [rejections](rejections.md) | A failed batch is split until the bad query is alone | stands, but [two-strikes](two-strikes.md) decides whose fault it is |
| [two-strikes](two-strikes.md) | A query is judged by two tries, and a model's failure is a `model error` | stands |
| [fatal-queries](fatal-queries.md) | A query that crashes servers may cost two, and never the last | stands |
| [rollouts](rollouts.md) | Several models and versions share one budget | stands, as [a-thousand-models](a-thousand-models.md) and [sharing-machines](sharing-machines.md) extend it |
| [a-thousand-models](a-thousand-models.md) | Each pool has a reconciler, the budget is divided once a round, and a version carries only what changed | stands |
| [real-shared-machines](real-shared-machines.md) | Real servers share machines: a backend for each version, blame for crashes, and measured costs | partly replaced by [a-versions-configuration](a-versions-configuration.md) and [loads-that-block-or-fail](loads-that-block-or-fail.md) |
| [debuts](debuts.md) | A new version runs on one shared server at a time until it has scored 10 queries | stands |
| [small-pools-of-real-models](small-pools-of-real-models.md) | What two or three real servers hold, and why their rating is far under their limit | stands |
| [placing](placing.md) | A model's copies gather in a few home cells, and memory goes where the strain is | stands |
| [rating-shared-pools](rating-shared-pools.md) | A shared pool is rated from its curves, rented for its memory too, and not counted on while it loads | stands |
| [catching-up](catching-up.md) | A shared pool grows at a pace, and its rating passes the load only once it carries that | stands |
| [own-shoppers](own-shoppers.md) | Each experiment draws its own shoppers | stands |
| [undeclared-inputs](undeclared-inputs.md) | A model that declares no inputs gets what was sent, or what the operator declared | stands |
| [only-vouched-machines-answer](only-vouched-machines-answer.md) | A machine gets queries only if a saved digest vouches for it | stands |
| [comparing-scores](comparing-scores.md) | A version's machines are compared on callers' rows, as a veto | stands |
| [names-of-versions](names-of-versions.md) | An answer names a version only on the word of its server, a load by name or the operator | stands |
| [a-versions-configuration](a-versions-configuration.md) | The controllers save a digest of each version's configuration, and only machines with that one answer as the version | stands |
| [loads-that-block-or-fail](loads-that-block-or-fail.md) | Silence during a load is no crash, a load gets three tries, and steps go with their last ensemble | stands |
| [confirmed-rejections](confirmed-rejections.md) | When a model's rejection makes a query `invalid`, and a control that no cache can have | stands |
| [simulation-on-request](simulation-on-request.md) | Scores are simulated only on request, and a real cluster stays real | stands |
| [non-finite-outputs](non-finite-outputs.md) | A canary that gives NaN or infinity fails, and going back needs no canary | stands |
| [profiles-without-tuning](profiles-without-tuning.md) | How `profile` finds the batch, the slots and a query's cost, and what it may send | stands |
| [a-real-accelerator](a-real-accelerator.md) | The GPU example, the tries for a GPU, and ratings against measured limits | stands |
| [settings-of-one-model](settings-of-one-model.md) | A model's `per_row` and `per_query` are saved with each version | stands |
| [a-versions-own-settings](a-versions-own-settings.md) | A version's settings are fixed when it is first listed | stands |
| [what-a-wildcard-covers](what-a-wildcard-covers.md) | `per_row=*` covers only tensors that are declared | stands |
| [what-answers-after-a-restore](what-answers-after-a-restore.md) | After a restore, only a version that is known to have served answers | stands |
| [real-models-beside-their-peers](real-models-beside-their-peers.md) | Real models beside HAProxy and direct calls, and what stands in the way | history |

## Planning and rating

| entry | decision | status |
| --- | --- | --- |
| [planner](planner.md) | The planner searches for the cheapest mix, and doesn't list them all | stands |
| [rating](rating.md) | A pool is rated by a rehearsal of one cell | stands, but for [its floor](a-rating-is-what-the-pool-holds.md) |
| [huge-queries](huge-queries.md) | A pool with rare huge queries is rated by long trials | stands |
| [planned-workload](planned-workload.md) | The rating follows the measured mix, and the plan keeps room for the declared one | stands |
| [delay-in-the-plan](delay-in-the-plan.md) | Lasting delay changes the rating and the plan | stands, but for its fitted allowance ([reserve](reserve.md)) |
| [reserve](reserve.md) | Spare capacity follows the measured misses | stands |
| [scaler](scaler.md) | The demand follows a forecast of the load | stands |
| [zones](zones.md) | Spot machines are spread so that any one pool may run dry | stands, and [renting-by-zone](renting-by-zone.md) adds callers' zones and a lost zone |
| [reclaims](reclaims.md) | How the leader moves from one pool to the next | stands |
| [replacing-machines](replacing-machines.md) | What may be released, and when | stands |
| [slow-machines](slow-machines.md) | A slow machine is rated lower, and isn't taken for dead | stands |
| [lost-zones](lost-zones.md) | The leader rebuilds its view after losing dispatchers and machines together | stands |
| [outages](outages.md) | The leader rents away from a zone or a type whose machines don't come up | stands |
| [renting-by-zone](renting-by-zone.md) | The leader rents where the load is, and one setting insures a zone | stands |
| [figures-that-misled](figures-that-misled.md) | No figure may stand for something that nobody measured | stands |
| [a-rating-is-what-the-pool-holds](a-rating-is-what-the-pool-holds.md) | No rating is raised to 80% of the limit | stands |
| [rating-dispatchers-by-measurement](rating-dispatchers-by-measurement.md) | One starting estimate of a dispatcher's cost, which its own measurement replaces | stands |
| [renting-for-pipelines](renting-for-pipelines.md) | A pipeline's calls become its models' declared traffic, clumps included | stands |

## Saved state and the budget

| entry | decision | status |
| --- | --- | --- |
| [raft-library](raft-library.md) | The controllers use etcd's Raft, with our own log and transport | stands |
| [lost-disks](lost-disks.md) | A controller that has restarted recovers before it votes | stands |
| [damaged-disks](damaged-disks.md) | A damaged log counts as a lost one | stands |
| [slow-disks](slow-disks.md) | Timeouts stretch with the time that a save takes | stands |
| [lost-versions](lost-versions.md) | Controllers that lack a used version halt | the halt stands, and [ledger](ledger.md) has the renting and the restores |
| [order-of-changes](order-of-changes.md) | A change names its base version, so it can't undo a later one | stands |
| [one-wait](one-wait.md) | One wait for any state that may be behind, and commands that wait for the registrars | stands |
| [money](money.md) | The budget is kept by fences and expiring requests | superseded by [real-cloud](real-cloud.md) |
| [real-cloud](real-cloud.md) | The budget is kept by saved requests, tokens and price caps | stands, and [ledger](ledger.md) replaces its rules for recovery |
| [unsettled-requests](unsettled-requests.md) | A request with no outcome keeps its money | stands, but a restore now drops the requests ([ledger](ledger.md)) |
| [apply](apply.md) | A file is merged three ways, and brings back nothing that was taken away | stands |
| [ledger](ledger.md) | A leader rents only on saved proof, and a restore keeps the operator's latest words | stands, as [restore-facts](restore-facts.md) extends it |
| [controller-packages](controller-packages.md) | The saved state, the edits and the machines' lives are packages that can't reach the leader | stands |
| [changing-members](changing-members.md) | Controllers and registrars are added, removed and moved by saved steps, while the cluster serves | stands |
| [old-members](old-members.md) | Registrars, dispatchers and the cloud record a change of controllers, and a restarted majority or a restore asks them | stands |
| [rival-clusters](rival-clusters.md) | A controller asks before it acts, and yields to any later list | stands |
| [restore-facts](restore-facts.md) | A restore takes intent from the backup and facts from every informant, and rolls out from what runs | stands |
| [bounds-of-money](bounds-of-money.md) | The lost changes and overspends that are left, and why | partly replaced by [a-first-cluster](a-first-cluster.md) and [confirming-a-restore](confirming-a-restore.md) |
| [mixed-schedule](mixed-schedule.md) | One seeded schedule mixes every edit with every fault of the controllers | stands |
| [drawing-wrong-answers](drawing-wrong-answers.md) | A property test draws models, declarations and histories, and checks every answer | stands |
| [confirming-a-restore](confirming-a-restore.md) | A restore rents nothing and withholds its tokens until most registrars or the operator confirm it | stands |
| [a-first-cluster](a-first-cluster.md) | A founding waits one lag, unless the operator says that it is the first | stands |

## Running it

| entry | decision | status |
| --- | --- | --- |
| [ec2-provider](ec2-provider.md) | How the EC2 provider launches, names and ends instances | stands |
| [ec2-tags-and-zones](ec2-tags-and-zones.md) | EC2's limit on tags, and types that a zone lacks | stands |
| [kubernetes](kubernetes.md) | The roles run as pods, from a Helm chart | stands |
| [pods](pods.md) | A machine is a Pod, which gets a node only once a receipt names it | stands |
| [memory-limits](memory-limits.md) | A role's bounds shrink with its memory limit | stands |
| [thresholds](thresholds.md) | The manual gives the rules, and leaves the control loops' thresholds to this entry | stands |
| [first-use](first-use.md) | What stopped two models that had only the manual, and what was changed for them | stands |
| [style](style.md) | Long conditions have names, and the style is counted beside five other codebases | stands |
| [misses](misses.md) | Each miss is counted by its cause | stands |
| [tracing](tracing.md) | Traces, and the list of the slowest queries | stands |
| [a-short-manual](a-short-manual.md) | The manual gives the usual case and the edges, and [internals](internals) has the rules behind it | stands |
| [shadow](shadow.md) | Where a query is copied, what counts as spare, and which inputs a version gets | stands |
| [prediction-log](prediction-log.md) | Where a row is made, how queries are sampled, and what that costs | stands |

## Testing

| entry | decision | status |
| --- | --- | --- |
| [simulator](simulator.md) | The simulator runs the product's own code in virtual time | stands |
| [simulated-cpu](simulated-cpu.md) | The simulator charges each loop for its CPU time, at prices fitted to real runs | stands |
| [gateway-in-virtual-time](gateway-in-virtual-time.md) | The simulator runs the real gateway and xDS server, on a virtual kernel, with a model of grpc-go | stands |
| [noise](noise.md) | Scenarios can play stalls and delay | stands |
| [honest-benchmark](honest-benchmark.md) | Simulated scores depend on every byte, and the peers are tuned | stands |
| [witness](witness.md) | A witness measures the hosts' own stalls | stands |
| [checker](checker.md) | Every run is judged from a record | stands |
| [excuses](excuses.md) | The checker excuses only what the promises excuse | stands |
| [checker-clauses](checker-clauses.md) | Four clauses are read strictly | stands |
| [judging-zones-and-models](judging-zones-and-models.md) | The checker judges bytes, zones and many models | stands |
| [edges-and-known-issues](edges-and-known-issues.md) | A miss is an edge only if no design removes it | stands |
| [chance-failures](chance-failures.md) | Scenarios meet short deadlines in the simulator, and long ones on real processes | stands |
| [any-order](any-order.md) | A whole cluster gets its real messages in any order, to find panics | stands |
| [quicker-ci](quicker-ci.md) | Steps in real time run side by side, each on cores and a network of its own | stands |
| [record-check-of-the-fixes](record-check-of-the-fixes.md) | An independent record of requests under faults, with the fixes after 0.6.0 in use together | history |
| [audit](audit.md) | A second, independent checker plays faults on real processes | stands |
| [changed-tests](changed-tests.md) | An independent reader judges the tests that were changed, and the claims that a bug has no fix | history |
| [contradictions](contradictions.md) | The verdict on each of 34 contradictions in the manual of 0.5.0 | stands |
| [weakened-promises](weakened-promises.md) | The verdict on each of 91 promises that it had weakened | stands |
| [promises-since-6f59a2f6](promises-since-6f59a2f6.md) | What the code after 0.5.0 promised and weakened, by an independent reader | history |
| [audit-rerun](audit-rerun.md) | The audit, run again | history |
| [audit-subsets](audit-subsets.md) | The audit, with subsets and tenants | history |
| [audit-rollouts](audit-rollouts.md) | The audit, with rollouts, the proxy and a cloud with habits | history |
| [audit-probe](audit-probe.md) | A check of the probe, and the audit before 0.4.0 | history |
| [record-check-of-the-gates](record-check-of-the-gates.md) | An independent record of requests under floods and faults, through the ingress stage, the host's gate and the fair queue | history |
| [record-check-of-pipelines](record-check-of-pipelines.md) | An independent record of pipelines, top K and rations under faults | history |
| [record-check-of-the-registrars](record-check-of-the-registrars.md) | An independent record of plain and timed IDs, which found two bugs from one wrong clock | history |
| [record-check-of-shadows-and-the-log](record-check-of-shadows-and-the-log.md) | An independent record of shadows, new inputs and the prediction log, which found a panic and shadows that answered callers | history |
| [record-checks-since-21d73ed4](record-checks-since-21d73ed4.md) | Independent records and reads of the code since then, and why pipelines haven't settled | history |
| [tests-on-a-starved-host](tests-on-a-starved-host.md) | Tests with model servers run in virtual time | stands |
| [process-tests-on-a-starved-host](process-tests-on-a-starved-host.md) | Real processes are judged by order and counts, and their twins by time | replaced by stall-witness |
| [stall-witness](stall-witness.md) | A check of time keeps its limit, and is set aside only if a witness saw the host stall | stands |
