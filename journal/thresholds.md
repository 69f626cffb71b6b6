# The thresholds behind the manual's rules

**Problem.** The manual gave every threshold of the control loops beside the rules that an operator acts on, and an independent check found that a newcomer couldn't tell the two apart.
An operator can't set any of these numbers, and needs them only to explain a surprising log line.

**Decision.** The manual keeps each rule, and every limit that a user can meet. The finer workings moved here, as they stood after release 0.4.0. The named constants in the code are the authority.

## Cells, matching and delay

A worker takes batches from only one dispatcher at a time. A dispatcher and its workers form a **cell**. The dispatcher therefore knows exactly what each of its machines
is doing, and never works from a stale report of load.

Each worker computes an order of preference among the dispatchers from its type, its *seat* (its number within that type) and the *membership* (the list of dispatchers). That order gives every cell a like share of each
type, and spreads a lost cell's workers over all the others. With zones, a worker prefers the dispatchers in its own. Where cells would be too small to absorb bursts, only some dispatchers hold machines, and the rest stand by. A standby passes any query that it gets to a cell. Clients send to a standby, or to a cell that is just opening or closing, only while they reach nothing better.

| failure | what happens |
| --- | --- |
| A dispatcher dies | Its workers see their connections close, and attach to their next choice. Clients follow the new weights |
| A dispatcher freezes or is cut off | Go clients send elsewhere, and retry some open queries. Its workers leave once another dispatcher accepts them. When it wakes, it sends no stale prediction, though what it had already written may still arrive |
| A cell has no working machine | Its dispatcher passes the waiting queries to another cell. If there is none and the pool is still rated, a new query waits for a machine for half of its deadline, or a second at most |
| One dispatcher loses its Go clients or the registrars | It tells its workers to move, if Go clients reach the others. Gateways reserve IDs themselves, so they go on using a cell without registrars. If all dispatchers lose the registrars, no worker moves. With over 8 cells, having no clients counts only while Go clients keep another cell over half busy |
| One dispatcher loses its callers and most other dispatchers | A dispatcher that is short of machines says so through the registrars, and the idle one tells its workers to move. That takes about 3 s, or 6 s if no query is being refused. One that has lost the registrars too does so unasked |
| A dispatcher loses the leader | It reports through another dispatcher, and gets new versions from any that has them. If it reaches none, it tells its workers to move. If none that it reaches has a leader, and it misses some, one worker looks for a dispatcher that has, and the rest follow |
| One cell is full, and another has room | With 8 cells or fewer, a cell that has no room for over 0.5% of its queries passes those to cells that refuse under 5%. With more, clients level the load |
| A dispatcher gets SIGTERM | It hands its machines over during a second, and answers the queries that it holds. Machines that belong in one cell go all at once, and come back all at once |
| A worker dies or freezes | Its dispatcher finds a result or a heartbeat overdue, and runs the batches elsewhere if time remains. The leader replaces the machine |
| The cloud gives notice that it will take a preemptible machine back | The machine serves until just before its end, while its replacement boots |

Clocks need not agree. Each end of a connection maps its peer's clock onto its own from the quickest message that it has seen, and so knows how long a query has been on its way.

### Subsets

If every client pinged every dispatcher, the pings would grow as the square of the cluster. So with over 8 cells, each Go client and gateway sends to a **subset** of the dispatchers. With 8 or fewer, it uses them all.

- **Its size follows the client's load.** The client ranks the dispatchers by a hash, and uses the first 8 while its load is under 15% of one cell's capacity. It adds 2 for each further 1%, up to all of them.
  The subset widens within tens of milliseconds, and narrows 5 to 10 s after the load falls. A dispatcher that joins or leaves the cluster changes at most one member.
- **Trouble brings in the next in rank.** A member that dies, stalls or is leaving is replaced at once. One without machines or registrars counts as a third of a member, and one that has refused over 5% of queries
  for about a second counts as a half. So trouble in the whole cluster widens a subset of 8 to at most 24 or 16.
- **Clients level the cells' loads.** A dispatcher answers each ping with the work that it has been offered. Ten times a second, or twice if it uses every cell, a client shifts load from its busier members to the others.
  Cells are within 1% of their share after about 2 s. Latency plays no part.
- **A gateway's subset always holds its own cell.** The gateway also pings the dispatchers outside it every 4 s, to know their model versions.

Any dispatcher may become a member, so firewalls must let a client reach them all. The journal has the measurements.

### Matching

The **policy** decides which queries to admit, and which machine scores them. The default policy, `pack`, keeps one queue in order of deadline. The others exist for comparison.

- **It merges and splits.** It fills each batch with small queries, or with part of a large one, so that the batch is predicted to finish in time for all of them. A real model's query that goes whole waits in a second queue, and is a batch of its own.
  An accelerator has a large fixed cost for each batch, so it gets long batches of the queries with most time left. Urgent queries go to the types that lose least on a short batch.
- **It trades margin for throughput.** *Margin* is the time that a query has left when its batch ends. A short batch leaves more margin, but scores fewer products a second.
  So the policy runs short batches and allows a generous queue while capacity is spare, and runs long batches with a short queue in an overload.
  On hosts that stall, types that lose under 6% by it leave up to half of a query's time, which is enough to hedge.
  While admitted queries are late, a cell also turns what it scores beyond its part of the rating into margin, and 1.5% of that part too if its load is a tenth over it.
  It keeps no estimate of the load. It watches only how busy the machines are, and whether the queue drains.
- **It admits by what it observes:** the work that waits ahead of a query, and the slots that are free. A miss never tightens admission.
  A cell of a few machines counts its running work too. Behind 512 waiting queries it goes by its rate, so an admission's cost has a bound. A query's own size counts only if the slots couldn't finish it in time, so such a cell refuses large queries more often in an overload.
- **It keeps slots within reach of urgent queries.** A running batch can't be interrupted. Where deadlines differ by a factor of two or more, some slots run only short batches or stand idle.
- **It coalesces batches.** In a large cell, all of a machine's slots get their batches in one write, and answer in one write. A result waits for the others for at most an eighth of the shortest deadline.

The predictions come from a model of each machine, which starts from the catalog's profile and follows the times that the worker reports.

- A *burstable* machine may work only a *sustained share* of the time for good. Above that it spends *credit*, and at the *knee*, where the credit runs out, it is throttled.
  The dispatcher mirrors the credit, and starts no batch that would get the machine throttled.
- If a busy machine slows down, the dispatcher gives it a *cooldown*, which is a pause in its batches. If that cures it, the machine was throttled, and the dispatcher lowers its estimate of the credit or the sustained share. If not, it lowers
  its estimate of the speed. A noisy machine whose profile lists no knee gets a cooldown only once it has been slow for 5 s, since its neighbours often slow it down. A correction to the knee lapses within 3 minutes. What was learned moves with a worker to its next dispatcher.
- Some servers stall on the first batch of each size, while they compile or tune kernels. After two such stalls in a row, the dispatcher prefers sizes that the server has already run.

### Hedging

If a batch is overdue when about a quarter of the deadline is left, the dispatcher runs it again on another machine, and the first scores win. Hedges may add 3% to a cell's products, and use only spare machines and spare CPU,
unless the machine has gone silent. A real model's query is hedged from one machine only, and never onto the pool's last server. So a model server may see a product twice.

### Ejection

Ejection takes a bad peer out of service for a while. Ejecting for slowness takes out only spare capacity, unless the outliers would make over 0.5% of the work late. Then up to 15% goes, and the rating falls.

| peer | is ejected when | comes back |
| --- | --- | --- |
| a machine on a bad host (an *outlier*) | Five or more of its last 32 trips were long, and far more than is usual in the pool. A long trip is a sixth of the deadline over the machine's usual one | after 32 trips or heartbeats that are no worse than usual, or at once when the load needs it |
| a machine whose model fails | Four of its last eight batches failed | after a good probe. Probes are 50 ms to 2 s apart |
| a dispatcher | Its clients' pings are long over twice as often as the other dispatchers'. It ejects itself: it hands its machines over, and its gateway turns not ready. At most 30% of the capacity is handed over in this way | after being well for 5 to 160 s, or at once if the stalls follow its machines or the others need it |

A *probe* is a small batch whose scores are discarded. The dispatcher also probes an idle machine that it believes to be slow, so that a wrong estimate gets corrected.
The worker makes up a probe's rows, except that a real model's machine that fails good queries is checked with copies of callers' queries. No caller's data is kept for that. The leader replaces a machine that stays bad.

### The concurrency limit

Every batch costs the hosts CPU and packets. A stall delays some trips, but a shortage of CPU delays even the quickest, so the dispatcher can tell the two apart. It meets a shortage in two steps.

1. It makes its batches longer, and so fewer. A sudden rise in the network's delay has the same effect until most machines' paths show it, which takes 1 to 2 s.
2. If trips still queue for a tenth of the deadline, and a quarter of the admitted queries are missed, it *parks* its weakest machines and refuses the excess load at once. 24 of the cell's machines always keep working.
   The others are back 1 to 2 s after the shortage ends. The dispatcher also lifts the limit if it brings no more answers in time.

A cell that keeps refusing queries lowers its weight, so that clients send more to the others.

A dispatcher reserves an ID before it runs the query while repeats are common, so that they take no machine time. That starts at 1% of IDs, or at more where the wait is much of the deadline.

## The probe, and servers that name no version

Before it joins the pool, a worker tests `per_row` with about twenty calls. In a request of 16 rows, it changes half of the rows at a time, and sees whether the others' outputs follow.
Then it scores two rows alone, and all of them in other places and in the largest batch. The values come from the `sample_file`. Without one they are numbers from 0 to 1, and the strings `"0"` and `"01"`.
If the model refuses those, it gets copies of its trial's row.

If a row's outputs change, an output lacks a row for each product, or the model refuses those copies, the declaration is false. The worker joins all the same, its queries go whole, and its log and `profile` say why.
A change of under 0.01%, or 0.2% between batches of two sizes, or 2% in 16-bit numbers, disproves nothing. Nor does a model that gives one request two different answers.

The probe is only a veto. It misses a dependence that only other values bring out, such as a penalty on two products of one real seller, or only a query larger than the largest batch, such as a cut to the top 1,000.
Declare `per_row` for such a model, and its scores are wrong.

| under `per_row`, a server that names no version | then |
| --- | --- |
| has your word | only machines with equal answers share a query. Each asks again after every batch that holds part of a query, which is one more call. Weights that it doesn't touch, such as other products' embeddings, aren't seen |
| gives answers that are random, all the same, or blind to an input's IDs | each query keeps to one machine, and has a batch of its own. A `sample_file` with real IDs cures the last |
| goes down, and comes back with another answer | its worker stays out until it is restarted, since the old version's name may be false |
| changes its answer while it runs | one row of the request is asked every 3 s, in turn. It keeps its name. After two changes in a minute, each query keeps to one machine |

## Model servers' habits

Early releases of OpenVINO Model Server write dimensions as strings, and answer a readiness check with 200 whatever the state. The worker reads the strings, and believes `"ready": false`.

## The gateway

**Deadline.** The parameter `timeout` gives it in microseconds. Without one, it is that of the workload's largest class. A
gRPC call's own deadline can shorten it. It runs from when the whole request has reached the dispatcher's host, as far as the kernel can tell.
Since the caller's clock runs longer, the gateway aims to answer sooner by the connection's round trip, and by a quarter of the deadline at most. It times HTTP/2 with a ping every 100 ms, and HTTP/1.1 by TCP's quickest trip.
The answer starts to leave within two deadlines, unless the dispatcher itself fails or gets no CPU. A gateway that has no reply
from the pool after 1.2 deadlines says `deadline exceeded`, or `unavailable` if the registrars haven't answered.

While over 0.2% of a higher priority's queries are `overloaded`, a gateway refuses enough of the lower ones to stop that, as `overloaded: … queries of a higher priority need the room`. That ends a second after the last such refusal.

A gateway bounds the work that waits for its dispatcher's loop, and sheds a query that finds no room as it arrives. There is room for a third of the usual deadline, or a quarter for a tenant or sender that is over its share.
In a flood that falls to a fifteenth, after 30 ms.

It also measures its *scheduling lag*: how long queries wait for CPU on its host. The target is a twelfth of the workload's usual deadline, and 4 ms at least.
After 40 ms over it, with one of its loops full, the gateway sheds a share of the queries, and any that has waited for a sixth of its deadline. That ends within a second of its cause.

| share to shed | those queries get | their IDs are |
| --- | --- | --- |
| up to four fifths, and any share on a stream | `overloaded`, before their tensors are decoded, so a bad query may get it too | spent |
| more, by REST or unary gRPC | more and more often `unavailable`, on their headers alone | not spent |

An HTTP/1.1 connection is also closed with an answer if 32 KiB of pipelined requests wait behind that.

When a flood has many clients give up their connections before the gateway can read them, it lets new ones in only as fast as it keeps up, and equally by host.
The others are closed as they are accepted, after `unavailable` if they are plain REST.

Three quarters of the limits on queries, memory and calls go to whoever asks. After that a sender may hold an eighth of what is still free, so one that never reads can't shut the others out. A host's connections share the next eighth in the same way, for callers behind a balancer.
Where there are tenants, that applies to each tenant's senders within three quarters of the limit.

Peers that have shown no token have room of their own, in which the newest takes the place of the oldest. For each of up to six event loops, that is 256 calls, and 64 connections
that send over 4 KiB at once or stop in the middle of a request. So give the token to health watches if there are hundreds. At the limit on connections, such peers make way first once they have a sixteenth of them.

## Which changes conflict

A change returns once a majority of controllers has it on disk. If the leader is lost in the middle, the command sends the change again. If it still fails, it says either that **nothing was saved**, or that the change
**may or may not be saved**. `larkspur versions` then tells you which, since it waits for the changes that have reached the leader. A command keeps trying for 10 s while no controller answers, and gives up on any one request after 2 minutes.

A change is saved within about 2 s of its turn, even if the planner needs longer. The command then waits for the plan, unless it cuts the budget. A dry run is planned beside the leader's work, and changes nothing.

A command never undoes a later change, and nor does an API call that names its base version. If another operator has changed the same setting since your command began, your command fails and saves nothing. The settings are the budget, the target, the protocol, each type's price, each tenant, each worker's drain and each dispatcher's removal,
and each model's weights, demand, floors, workload and catalog, under whichever name. A catalog holds its types' prices, and a retirement all that was set for what it retires. Where a type has instance types, a rollout's catalog holds its price too, and its price fails after any model's rollout, rollback or retirement. A rollout or a rollback fails after a later catalog of its model. One that is sent afterwards uses its version's own types and saved prices, so check those first. Running a command again makes a new change. So a script that retries should read `version` from `larkspur status --json` once, and pass it to every try as `--base-version`.

## Rollouts

**A canary passes** once its time is up, it has answered 20 queries, and its shoppers were answered in time as often as the others, within 1 point and chance. Otherwise it stays a canary, and `larkspur models` says why.
After refusals or a short outage it is compared again, for up to a minute at a time. So a canary waits while the model has no traffic, and may wait through an overload: `--canary 0` goes on without it.

**The leader rolls a canary back by itself,** as with `rollback --now`, if any of these holds:

- The share of its queries that are late, lost or rejected by the model is over the other versions' by 1 point, beyond chance, and there are 20 of them.
- The same is true of the queries that other versions took in its place, because it was down or doesn't take their inputs, and that happened in more than 10 separate seconds.
- On three occasions its rented machines went missing for 2 s, ended without notice or never came up, and it has lost as many as it has.

A canary's time stands still while its version has no weight, and a new leader loses at most 10 s or a tenth of it.

A rise in an `auto` demand takes no machine from a fixed demand that is met. One that asks for over twice what it holds, as in a flood, takes none from an `auto` demand that doesn't. Each model keeps one machine while the budget has one for each. A model gives a machine up only if the money buys one for another, so not for a type that is sold out, at its quota or not for rent. Where the cloud shows a shortage only by refusing, the others give up at most the price of one such machine, to find out whether it has ended.

If the old workers go while the new ones can't yet carry the demand, the weight moves ahead of them, once none has been seen for 30 s. If the old ones come back before the new ones carry the demand, they get that weight back, and a rollout that was `done` is `shifting` again. The same holds in a rollback.

## The planner

A linear model estimates a pool's capacity, and branch and bound finds the best pool by that model in whole machines, within the budget and the quotas.
The planner then rates that pool, and corrects the model's target until it has the cheapest pool that is rated for the demand. It pays more only for insurance, or to spread over zones.

| policy | the model | what else the planner tries |
| --- | --- | --- |
| `pack` | the limit, for deadlines that are shortened by the network's delay, the machines' noise and a margin | single types that could be cheaper, and models with shorter batches if the pool rehearses poorly |
| the baselines | KAIROS's own estimate, and its pick among the top ten | estimates that keep its base machines less busy with large queries, and single types |

Without a demand, of two pools whose ratings are within 3%, the planner takes the one with more capacity for a dollar. It chooses a baseline's mix as the KAIROS paper counts, by 99% of the queries in a whole run.
`plan` shows that figure beside the rating. The two can be far apart, because KAIROS spends its 1% on the largest queries.

Under 500 queries a second, or where twelve of the largest queries are over 1% of a window's products, one burst can break a window. Such a pool must also hold in eight more trials, of up to 20 minutes each.
That can lower its rating by a third, and chance still breaks a window once in some hours of load at the rating. For a real model in one cell, a rehearsal keeps each query off one server, as the dispatcher does.

The allowances never take a pool of 30 machines or more under 80% of its limit. One that rehearses a little under that is rated at 80% if three trials of four keep the promise there. A pool can rehearse under 80% if one large query needs much of it at once, or if its batches
are noisy and take most of a deadline. `plan` then says so. A rehearsal leaves a batch about 5.5 ms less than its deadline, so deadlines under about 30 ms are the likeliest to fall short.

The planner rehearses a cut-down copy of a large cell, and remembers the result, so most plans take a few seconds and a small change takes none. Traffic with a `gap_cv` above 2 needs trials up to four times longer.

A query is *huge* if it has over a tenth of the products that the pool's limit allows in its deadline. Rare huge queries come in bursts that a short trial may not meet, so the planner rates such a pool by its mean share
of misses in long trials. That plan takes 30 to 60 s, and its rating is 65 to 100% of what `--find-capacity` finds.

Unless the settings say how many, the plan has enough dispatchers to be at most 40% busy at the pool's limit, counting 4 µs for a query and 18 µs for a batch. It adds one for each 0.3 GB a second that queries and their answers carry, by the catalog's `features`, `row_bytes` and `request_bytes`, which `profile` measures. A running cluster rates its dispatchers for its models' queries in the mix of their demands. Those costs are for the Go client: for REST and gRPC
it has enough to be at most 60% busy by their own costs. It adds one spare, and has two at least. Too few dispatchers lower the rating.

A dispatcher that freezes loses its cell's load meanwhile: 200 ms is over 1% of a window if there are two cells. So a pool for the Go client gets six cells, or as many as its size allows. Stock callers don't steer between cells, so theirs gets only the dispatchers that it needs. With fewer than six, use hosts that don't freeze.

With zones, it rounds the dispatchers up so that each zone has as many cells as the next. Some dispatchers stand by without machines if the cells would otherwise have under 30 machines, be too small for the largest queries, or lack a type that carries much of the load.
The baselines get a cell for about every 50 slots, each with a machine that can serve any query.

## The Go client

**The client avoids a dispatcher that stalls.** It pings each dispatcher that it uses every 50 to 100 ms, and sooner when replies pause. If an answer is overdue, it sends that dispatcher nothing until it hears from it again.
Overdue means the usual round trip plus a sixth to a third of the deadline, and at least 5 ms. It avoids at most 30% of the capacity, or one cell, and never the only cell. It gives a silent dispatcher up within 225 ms.

**It retries some open queries.** It sends a query again through a second dispatcher, if the first hasn't said that it reserved the ID and a third of the deadline is left. The registrars grant the ID to one
of the two attempts, so only one dispatcher responds, and the other counts a duplicate. About 3% of queries may be retried. One with a generated ID, or with over 64 KiB of products and features, never is.

**It ends the others itself.** If a query's connection breaks, or there is no reply after 1.8 deadlines, the client ends the query, with `Local` set. If it doesn't know who holds the ID, it first tries to reserve it through the other dispatchers.

An ID is held for as long as its query is open, so a repeat that is sent meanwhile is a duplicate. An answer becomes `ErrUnavailable` if it waited out a pause of over 5 s, or comes after both two deadlines and 5 s.
A query's age counts from the call, and includes any time for which the process
was paused or its host suspended. One that is about a minute old before its ID is reserved ends `ErrUnavailable`, since the registrars may have forgotten an earlier attempt.

Before it ends a query, the client stops the connection and delivers every reply that has arrived, so that none can follow. Off Linux, a reply that is still in the host's socket buffer is lost, and the query still ends once.
The client then dials again, at most twice in 50 ms. A dispatcher likewise closes the connection, and doesn't write a response that would arrive after 1.7 deadlines.

Closing ends every query on a connection, so two deadlines share one only if they are within a factor of 4/3. The first queries that need another connection wait for its handshake and one ping.
Queries with deadlines of 1 s or more go on a connection for bulk, past the first 256 KiB that are open at a dispatcher. Their IDs are reserved and held while they upload, and a link on which bytes move is never taken for dead.

A query waits in the client while 32 MiB are unsent on each connection that could take it, or while the dispatchers have been silent for less than half its deadline and under 1.5 s. Up to 256 MiB of rows wait so.
Otherwise a query that no connection can take ends `ErrUnavailable`, or `ErrDeadlineExceeded` if its ID is generated.

The first ping on a connection must be answered within 300 ms, so use REST or gRPC across a longer round trip.

- With over 8 cells, it sends to a subset of the dispatchers, but must be able to reach them all. If it loses its whole subset, it dials every dispatcher, and holds
  queries until one answers, for one deadline at most.
- `Dial` tries 8 of `Addrs` at once, and 8 more every 50 ms. It returns when the subset has answered.
- If it reaches only dispatchers that have no machines, they pass its queries on to the others.

## The pool

| event | what happens |
| --- | --- |
| The cloud throttles a call | The leader halves the number of machines in the next, and backs off for up to 1.5 s, with jitter. The dearest machines go first. Releases don't wait for launches |

A machine that still returns scores has not failed, however slow it is.

| a machine that | gets | counts in the rating |
| --- | --- | --- |
| is *degraded*: it was well, and now runs at under half its profile's speed | the batches that it can finish in time | at its measured speed, after 2 s |
| is *too slow*: through its speed or its network, no batch would be back in time | only probes, eight a second. One good probe brings it back | no, after 2 s |
| is an outlier | batches only when the load needs it | yes |
| answers nothing | nothing | no, after 2 s |

After 8 s of any such trouble in all, the leader rents a replacement, and releases the machine once the replacement serves. That holds for a fixed pool too. The exceptions are these:

- If over half of the machines are well, one that answers nothing is released at once. So is a slow one, if the budget has no room for both, and an outlier likewise if there is no demand.
- An outlier isn't replaced for 90 s while the reserve is large enough to stand in for it, since most bad spells of a host end sooner.
- If a type's quota is full, the leader rents another type. A fixed pool keeps the machine.
- If over half of the machines share the trouble, new ones would probably share it too, so the leader replaces nothing at first. After 13 s it replaces slow machines one for one if there is a demand, and replaces those that answer nothing.
  It keeps the old ones while the new ones boot, as far as the budget allows.
- No machine is given up while every call to the cloud fails, or while no dispatcher is heard.

A machine that is slow from its first batch, or that changes dispatcher while it is slow, only lowers its type's measured speed.

Every 10 s, the leader takes the share of queries that were missed in the median second. The median leaves out rare long freezes, which more machines don't cure, so the overall share in time can be under the target.
At low rates it waits longer, for about 20 misses or 20,000 queries.

| misses | what the leader does |
| --- | --- |
| over what the target allows for 30 s, or three times that in six of the last 10 s | It rents one step more, sized from the misses. Once those machines serve, it measures again, and keeps them only if they cured enough misses. Otherwise it gives them back, and tries again after 10 minutes, or sooner if the misses rise by half |
| under half of what the target allows | It gives back 0.5% every 10 s, after a wait of up to 5 minutes since the last change. It releases machines once that saves 1% of the price. Under a light load it gives back only if the jitter has halved, and only down to the starting size |

Some misses never count: those of load above the demand, or over a tenth above what the pool can serve, unless over 0.5% of the admitted queries are late while the dispatchers have CPU to spare; those in the 10 s after a lost dispatcher, lost registrars, the loss of machines that the rating needs, or a change of mix or speeds; those of a few queries that are larger or more urgent than
any declared; and those with the cause `impossible`, `model_failed`, `id` or `dispatcher_full`.

Jitter lowers the rating even before any query is missed, because batches must end earlier. That cost and the starting reserve add up, while a larger reserve covers both. On very rough hosts that moves the mix from accelerators to types that run short batches well.

### Other events

### Lost contact

| event | what happens |
| --- | --- |
| A machine isn't up a minute after its boot time | The leader releases and replaces it |
| A dispatcher can't reach the leader | It sends its summaries through another dispatcher, so its machines stay in the rating. It gets no new version meanwhile. If it reaches no other dispatcher for 2 s either, it sends its machines away |
| A dispatcher is silent for 3 s, while others are heard | The leader takes its machines out of the rating and replaces them, unless they show up at another dispatcher. A new leader does the same for a dispatcher that never reports to it |
| Every dispatcher is silent | The leader keeps the pool. It also keeps the rating, unless their connections closed, because a partition from the controllers looks the same |
| The leader can't reach the cloud for 2 s, or any dispatcher for 3 s | It saves a version that says so. A controller that can reach them takes over within about 2 s. If none can, the leader stays. The cloud comes first: none takes over for the dispatchers if that loses the cloud |
| The planner takes over 400 ms, or 2 s after a change of settings | The leader goes by the pool's limit in the meantime: it rents a stopgap, and saves a provisional rating |

### Reclaims, prices and quotas

A *stand-in* is a machine that the leader rents in place of a type that is sold out.

| event | what the leader does |
| --- | --- |
| The cloud gives notice of a reclaim | It rents replacements from the types that boot in time, or else from the quickest that can do the work. It drains the warned machines once those are up. Dispatchers pass notices on too, so a new leader knows of them without the cloud |
| The same, with no money or quota for the overlap | It swaps the machines in waves, and lowers the rating before each |
| A plan for a demand would leave under half of the cloud's bucket of launches | It rents larger machines, so that fewer do. It swaps them for cheaper ones in waves, each once another fifth of the bucket is spare. It digs into that half only as far as the demand needs |
| Queued machines would wait over 30 s for the rate limit | It replaces them with fewer, larger ones |
| The cloud refuses a type | It doesn't ask for that type again for 30 s. For five minutes more it tries the type only with money that is free |
| A cheaper type is available again | It rents that type, and releases the dearer machines once it serves, in waves if need be. If no wave can start, it first lets the rating dip, but only to gain 2% or to meet a fixed demand. It never does so by giving up a type that is sold out, and for a fixed demand that would still not be met only to gain a quarter |
| A fixed demand is out of reach, because a type is sold out | It spends the budget on stand-ins, but keeps the price of one machine, so that it can start the first wave back |
| A better type returns while stand-ins that would not meet the demand are booting | It releases them at once to pay for that type, unless the cloud has refused the type in the last five minutes |
| The plan needs fewer machines of a type | It first releases those that do no work, and then those under 75% of their profile's speed. It waits while machines that must stay, or their dispatcher, have just fallen silent |

### Speeds and models

| event | what the leader does |
| --- | --- |
| A type runs 2% or more off its profile for 3 s | It rates and plans by the measured speed. A rise must last 6 s, and a speed above the profile's counts only from 10%, and beyond what `speed_spread` explains in so few machines |
| A type with a measured speed has had no machines for 2 minutes | It forgets that speed, and waits twice as long the next time, up to an hour. If it rents the type again, it keeps the old machines 10 s longer, until it has measured the new ones |
| 2% or more of a type is parked for 3 s | It lowers the rating until 6 s after that ends, and rents nothing for it |
| A worker with a real model appears, or the catalog is marked `real` | It releases the simulated machines, and from then on rents only types with a `start` command |

| event | what the leader does |
| --- | --- |
| The measured sizes or deadlines differ from the rated ones, in two windows of 2 s and 100 queries (20, if they are far larger than declared) | It rates the pool for the measured mix, and again if three times the queries show their mean size to be over 1% larger. While over 5% of queries are refused, it puts off a lighter mix if the rated one still arrives beneath it, so that a flood of small queries can't raise the rating. A deadline under half of the shortest counts from 0.2% of the queries. After 30 s without a query, it goes back to the declared mix |
| Queries arrive with a shorter deadline than this pool, or the one planned for them, can hold | It leaves that class out of the mix, logs a warning, and looks again after a minute. It also leaves out a class with under 5% of the products that would take the rating under 80% of the limit |
| The rated mix needs more machines | It rents them within 7 s, if the change covers a tenth of the demand or more and is within 1.15 times the demand's queries and twice its products. Otherwise it waits 6 s more, so that a flood of up to 8 s rents nothing |
| Under a tenth of the demand is unlike the declared mix | With a fixed demand, it rents for the measured mix at the whole demand if those queries are 1% of the demand and have taken the declared ones' place: they are most of the load, and under a tenth of it is the declared mix. Otherwise it rents for them at their own rate, and for the rest as declared. They can raise the price to at most 1.75 times the declared pool's, or a third more than the growth in work if that is more |
| The rated mix needs fewer machines for 60 s, and the load is at most a tenth over the demand | It releases them. With a fixed demand, it keeps those that the declared workload needs |
| The path is longer for 4 s, or the jitter higher for 6 s, in over a quarter of the cells and at least two | It lowers the rating, and rents 6 s later. The change must exceed a thirtieth of the shortest deadline, and 10% of the path or 15% of the jitter. It leaves out of the rating a class for which the delay leaves no time |
| The path is shorter for 6 s, or the jitter lower for 30 s | It raises the rating, and releases machines 60 s later, or after 5 minutes if it rented them for jitter. After 30 s with nothing measured, it goes back to the expected delay |
| Other types would serve more, but the budget can't pay for both at once | It swaps them only if, within 5 minutes, the gain is twice what is lost while the new ones boot |
| Another type would be cheaper for the measured path or mix | It swaps them only if that repays the overlap within 5 minutes |

The **lead time** is how long new machines take to serve. It is the longest boot among the types in use, or among all types once those in use are past half their quota. A type's boot is the catalog's or, if longer, the median of its last 15, from order to service.

The **headroom** would have covered nine in ten of the forecast's errors in the last 15 minutes. It is 3% at first, and ranges from 1% for an even load to 25%.

So a burst that comes every few minutes is missed once, and served from then on. With a period of over 10 minutes it is missed twice. Its third coming may be early or late by 15% of the period. Bursts that keep no time are treated as surges. A lone spike is paid for during 10 minutes.

Every 10 s, the leader replicates what it has learnt, without making a version: 15 days of load, the trend, the headroom and the surges. A new leader and a restored backup carry on from that.
Seasons and floors go by the leader's time of day, so keep the controllers' clocks within a few seconds of each other. A clock that goes back by over 10 minutes erases the load's history.

## Calls to EC2

| to | it calls | and |
| --- | --- | --- |
| launch | `CreateFleet`, of type `instant` | The client token, the market, the instance types and the zone come from the saved request, so a repeat launches nothing more. A fleet has at most 1,000 instances. Spot uses `price-capacity-optimized` over the type's instance types and subnets |
| confirm a launch | `DescribeFleets` | Only if a reply lacks instances and gives no reason |
| name the instances | `CreateTags` | One call names 24 instances. Each finds its own name under `larkspur:machine:` and its ID |
| list | `DescribeInstances`, every 2 s | It filters by the cluster's tag, in pages of 1,000. That fails while any zone is disrupted. The leader then rents and releases without it, and asks about instances by ID |
| release | `TerminateInstances` | It ends only instances that it has seen with the cluster's tag. One that EC2 has denied knowing for 10 minutes counts as ended. One that EC2 refuses to end keeps its money, and holds up no other |
| hear notices | `ReceiveMessage`, `DeleteMessageBatch` | Only the leader polls |

The SDK's retries are off. The controller backs off itself, and holds a request's money until it knows what the request launched. It logs EC2's words for each failure.

| a launch that | is |
| --- | --- |
| EC2 throttles or rejects, such as for a missing permission or a misspelt instance type | settled at once, if no earlier copy of it can have launched. A rejected type is tried again after 30 s, and others stand in |
| draws errors for 10 s after a copy that may have launched: one without a reply, one that got a server error, or another leader's | given up. Others stand in, and its instances are released as they are listed, unless a repeat launches them and they are still needed. Its money is free once EC2 answers a repeat, or all its machines have been listed and have ended, or at the latest 50 minutes after the first such copy |
| is for on-demand machines whose price you have raised since | not sent again, and given up |
| comes back with EC2's internal error among its pools' errors | asked for again. After three in a row, the type counts as sold out |

The 50 minutes are 25 of repeats, and 25 for the last one's signature to lapse and its instances to be listed. A new leader starts them again.

## Tenants

- **Machine time** is counted in products. A product whose deadline is shorter than any in the workload counts for more, as far as it forces shorter batches.
- **A long deadline** lets a query wait longer. Its batches are no longer than the workload's, so it can't keep others from the slots. A query that must go whole, and takes longer, gets only the slots that the others don't need.
- **When the queue is full,** the tenant that is furthest over its share is refused first. A flood of queries that each take the whole cell gets only as many as leave the others in time.
- **Queries that are larger than declared** can take a small pool's rating near 0. The tenants then share half of the machines' time, if that is more than the rating.

## Recovery

A change takes four syncs in a row, so about 4 s on disks that need 1 s for each. Controllers lengthen their timeouts by three times what the quickest majority needs for a save, up to 30 s. Saves under 100 ms add nothing.
A frozen leader is replaced that much later, until a minute or two after the last slow save. If the leader's disk stays quick and the others' slow down, the next change costs an election: up to 16 s at 1 s a sync.
One slow disk among quick ones lengthens no timeout, and its controller loses the leadership.

After a majority has restarted, the new leader first listens to the dispatchers for 0.5 s, or up to 4 s if one in the membership is silent, and saves a version that says so.
Over 1,000,000 version numbers are skipped, so that none is used twice. In a cluster that has been restored, the number jumps to the time in milliseconds instead. Should a dispatcher turn up later with a lost version, the halt comes then.
Dispatchers keep nothing on disk. So a loss goes unnoticed if all of them restart as well, and the lost versions left no trace in the cloud.

A dispatcher that has served another cluster is turned away until it restarts. It halts the controllers only if it answers their roll call under a member's name while no other
vouches for them, or finds them founding a new cluster. So stop the dispatchers before you found one.

## The benchmark

A host starts each machine's process at some time during its `boot`, since a start takes CPU from the workers beside it.
The process does nothing until the boot is over. A worker then waits a millisecond for each seat, up to a second, before it first dials.

### Threads

A worker process takes 5 to 7 threads, packed or not, and any other role 6 to 10 (`bench peak --scale 0.02`, on 4 cores).
Before they start anything, `bench` and `up` count 6 for each worker process of the first pool and 10 for each other role.
They refuse if one of these limits has less than that free. The error names it, and the least `--pack` that fits.

| limit | what shares it |
| --- | --- |
| `kernel.pid_max`, `kernel.threads-max` | every thread on the host |
| `pids.max` of the process's cgroup, and of each one above it | that cgroup's threads. It is systemd's `TasksMax` and Docker's `--pids-limit` |
| `RLIMIT_NPROC` (`ulimit -u`) | the user's threads. It doesn't hold for root |

`peak` needs about 22,600 threads at scale 1 and 33,900 at 1.5. A `kernel.pid_max` of 32,768 allows about 5,300 worker processes on an idle host.
Machines that are rented later aren't counted, and with `--listen` no host is checked.

When the cloud ends a machine, its worker closes its connections at once. The process exits later, at most 200 a second on a host, so that
a wave of exits doesn't stall the host.

## Halts and forged versions

A dispatcher can halt the controllers only with a version that they have signed. A made-up one is believed just in the roll call after a restore, or in one for which no running dispatcher vouches.

## Parameters

A dispatcher merges only a version's common sets: those that one in k of its last 256 queries with parameters have, where k is as many calls as fit in a third of the deadline, from 2 to 8. Any other query is a batch of its own, unless it needs splitting. The rating counts one call for a batch, so leave room for each further set that is common.

## Stock clients

The leader corrects the assumed capacity from the dispatchers' use of CPU. Three seconds at 50% busy or more can raise it. Three seconds at 80% or more, with over 1% of queries missed, can lower it.
A lowered figure expires after a minute, and a new leader starts from the assumed one.

- Each load generator is one caller on one core, with one connection, stream or pool for each dispatcher. It spreads its queries over about two of them, and the generators together cover all alike.
  It probes their readiness every 50 ms, gives the share of one that isn't ready to all the others, and never retries.

## Queries that crash a server

Every dispatcher remembers a suspect's content. Sent again within 30 s of a crash, or 8 s of a lost worker, it is still a suspect. After two crashes it is refused for a minute, which doubles with each further crash,
and is then a suspect for up to an hour. Workers can be lost together, so those lost under one query have it refused for only 8 s. Where a version has three machines or fewer in a cell, a content that it has just scored is allowed one crash.

A server that says 503 and isn't ready may only be draining, so a query's first such loss is just retried, even on the last server. It counts as a crash if the next call's 503 has other words, as a proxy's may, and a third call's repeats those.
A server that stops answering may only be busy. After those two kinds of loss, a query is refused only while both servers are away.

Until its first part is scored, a split query keeps to half of its cell's machines, or two if it fits in one batch or the cell has three, if that can't make it late.

A tenant whose queries often fail holds no more than its share of the slots, or one slot, second tries included. So does a new tenant until a query of its own is scored. Its queries whose deadlines differ twofold count apart.
