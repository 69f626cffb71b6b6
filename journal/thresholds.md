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
