# Two strikes: whose fault a model's failure is

**Problem.** A failed call had two judges. The worker repeated a query up to 12 times, and kept a minute's record of which statuses were erratic. The dispatcher then asked a second
machine, but only in its own cell. They spoke through English prefixes in an error's text and two bits of a batch's ID. The result was still wrong in ways that the tests of known issues showed:

- A model's 500 became `invalid`, which tells the caller that the query is at fault. Nothing can know that. A 502 became `deadline exceeded`, long before the deadline.
- A sick machine that was alone in its cell made good queries `invalid`.
- Every query for a real model was hashed whole on the dispatcher's loop, in case it should crash a server: 18 µs for 300 KB.

## The invariants

| invariant | where | what it costs |
| --- | --- | --- |
| A worker makes one call, and says how it ended in a `wire.BatchEnd`. It judges no query | `oipbackend/failure.go` | One trial batch after a failure, as before |
| A query ends on the model's account only after two failures alone and as it was sent, on two machines if its version has two in any cell | `retry.Strikes`, `dispatch/lane.go` | Two calls for a bad query, where there were 3 to 13. Three if the first machine errs and the second rejects |
| Only 400, 413 and 422 blame the request. All else is a `model error` | `classify` | A model that says 404 or 500 to a bad input no longer gives `invalid` |
| The second try has its server to itself | `wire.Batch.Alone` | A server with several slots drains once for each bad query, as it did for the repeats |
| A query that has failed runs only in the lane, within its tenant's share of the slots | `dispatch/lane.go`, `confine.go` | Nothing for other queries |
| A machine is sick only if it fails rows that another scores | `dispatch/sick.go` | At most one more batch a second, for a machine whose failure came too late to retry |
| A healthy query has no state for any of this, but where its parts have run | `query.setback` is nil | `query` has 51 fields and 760 bytes, from 69 and 936 |
| A query's bytes are hashed only if a remembered crash has the same *glimpse*: 16 bits from its length and its ends | `retry.Crashes` | Nothing while no crash is remembered, and 52 ns while 100 are (`BenchmarkRecall`) |

**What users lose.** A server that fails at random no longer gets a dozen tries, so a good query that fails twice running is a model error. And a version's only server that says 400 twice at random makes a query `invalid`.

## Options

**The second opinion from another cell.** The dispatcher that has the query passes it on with its one strike and the exact version, and the other cell gives the verdict. The first plan was to pass it on unmarked, and
compare the two answers at home. It was not built: the other cell can't tell such a query from one that a standby has passed on, which still needs its own second opinion. A cell with a lone server keeps its relay open, since
finding out that no other cell has one takes 100 ms when a dispatcher is dead.

**A machine that fails too late for a retry.** The old rule sent the failed query to a peer, which it couldn't do in a pool of two, since the query might be fatal. Sending the other way has no such risk: the suspect machine gets a
query that a peer has just scored. That closed the known issue of one of two machines that times out, which had left 92% in time.

**The smallest design** has only the lane, the strikes and ejection. To see what the rest earns, each part was switched off alone, and the dispatcher's tests of failing models were run in virtual time.

| switched off | what then fails | so |
| --- | --- | --- |
| billing the likeliest sender before the bad query is found | nothing | deleted |
| counting wasted time twice | nothing. A tenant with one bad query in 200 then has 99.7% answered and not 98.4%, as the mean of 24 seeds | deleted. The worst seed has 98.7% |
| billing wasted time at all | nothing | kept: callers that aren't tenants have no share of slots, and only the bill holds them back. No test shows that |
| confining a tenant to its share of the slots | another tenant falls to 84% in time | kept |
| confining it from its first strike, or from its second failed batch | another tenant falls to 97% or 98% | kept |
| splitting a failed batch by sender | another tenant falls to 97% | kept |
| retrying on machines that haven't been overruled | two machines that fall sick together make 28 queries invalid in 20 runs, and not 5 | kept |
| copies for late failures | a slow sick machine stays, and 92% are in time | kept |
| telling other dispatchers of crashes | a fatal query that is sent to each cell crashes more servers, and the last of two | kept |
| sampling the contents that a small cell scores | see below | kept |

The comparison of two 503s' words stays too. It alone tells a drain, which must cost no query in a pool of two, from a proxy whose server has died, which must not cost the last server.

So the code did not shrink, as had been hoped. `dispatch`, `worker` and `oipbackend` had 9,614 lines, and with `retry` they have about 10,000. The guesses that went were short, and the rules that stayed now have types and names.

## Wrong guesses

**That no healthy query need ever be hashed.** No suspect runs on a pool's last server. So if a caller repeats one content, as a health check or a load tester does, and a server restarts for reasons of its own,
a pool of one or two refuses that content for 30 s. The old code allowed one crash to any content that it had lately scored, and that is why it hashed them all. Now only a version with three machines or fewer in a cell does.
A first try hashed one query in each 100 ms, and missed the repeated content whenever other queries came between. The budget is now 1,000 contents and 10 MB a second, which is about a thousandth of a core.

**That two strikes would cost a supervised server two crashes.** It costs four, down from 14. A call that gets no answer on a used connection is sent again on a new one, since the server may just have closed an idle connection.

**That the test of two machines which fall sick together now passed.** It did, by its seed. Over 20 seeds, 5 queries are invalid, each on two machines' word, which no rule of two strikes can prevent. Its replacement checks every verdict
against the machines' own record, and that both are out within a second.

## When a witness is well

[A later rule](confirmed-rejections.md) replaced this one, and the comparison of two 503s [has gone](bugs/fatal-query-reached-the-last-server.md).

"No rule of two strikes can prevent" two sick machines from convicting a query, but a control can. [The bug's entry](bugs/sick-witnesses.md) has the rule.

| option | result |
| --- | --- |
| a third opinion | not built: it moves the limit to three machines, and costs every bad query a call |
| wait until the witness has scored some later query | not built: an idle cluster could call no query invalid |
| a control at once, for every accused query | a tenant that turns bad left another 95.4% in time on two machines |
| that, within the tenant's share of the slots | one query in four rejected left another tenant 98.3% |
| that, billing the sender at the second rejection, and no control while a later batch is open on a witness | chosen: every test of tenants keeps its 99% |

A failed control ejects nobody. Its rows may have become invalid everywhere, as when they hold a time, and one bad query would then empty the pool.

## When a machine is alone

An independent check paused the well machine of two, and the sick one called 310 good queries invalid in 8 s. With the two in cells that were cut off from each other, it was 153. A machine that couldn't be reached had counted as absent.

The same machine's second failure now counts only if it is known to be alone: every other dispatcher answers or refuses connections, and no other machine of the version has been seen for a minute. A machine that has been overruled doesn't count.
Otherwise the query still has its second try there, which mends a passing failure, and then waits for another machine until its deadline. So for a minute after a pool shrinks to one machine, a bad query is a miss.

| option | why not |
| --- | --- |
| judge by the saved pool | A dispatcher's configuration has no list of machines |
| need an answer from every dispatcher | With a standby down, a pool of one could call no query invalid |
