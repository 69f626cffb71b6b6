# Short answers

## The problem

In `dark-zone` at a tenth of its scale, the worst 10 s answered 62% of the queries, though nine in ten of them would have taken three tenths of their list. The machines had room for that twice over.
Cutting lists is easy. The hard part is that four demands pull against each other:

- No query may be refused while others of its tenant could give, so the cuts must begin *before* the queue is full.
- A short answer is a miss, and a shortfall that costs one refusal costs many small cuts. So at the rating there must be next to none.
- Above the rating the machines must still score 97% of it, so the cuts mustn't idle them.
- When the overload ends, 100 ms more of cuts use up a window's whole 1%.

## The options

Each run is `sim` on the reference catalog for 35 s, with a step from 0.9 of the rating to the stated multiple for 22 s. Nine queries in ten take 0.3 of their list. The *small* pool is rated at 824 queries a second, and the *large* one at 12,847.
*Tight* has a deadline of 25 ms, *mixed* three deadlines and bursts, and *huge* lists of up to 10,000. Those three are at 1.67 times their own ratings. The figure is the share answered in the worst 10 s, from one run each. A star marks a broken promise.

| | refuse | A: ramp past the limit | B: ramp under the limit | C: cut as batches form | D: B, and trim before refusing |
| --- | --- | --- | --- | --- | --- |
| small, 1.67 | 0.683 | 0.926* | 0.995 | 1.000* | 1.000 |
| small, 2.8 | | 0.837* | 0.997 | 1.000 | 0.999 |
| small, tight | 0.769 | 0.918* | 0.992 | 0.998* | 1.000 |
| small, mixed | 0.921 | 0.905* | 0.988* | 0.999 | 1.000 |
| large, 1.67 | 0.675 | 0.996 | 0.997 | 1.000 | 1.000 |
| large, 2.8 | 0.425 | 0.906* | 0.994 | 1.000 | 0.998 |
| large, mixed | 0.719 | 0.960* | 1.000 | 1.000 | 1.000 |
| large, huge | 0.676 | 0.687* | 1.000 | 1.000 | 1.000 |
| products scored over the rating: small, tight | 1.33 | 1.30 | 1.20 | 0.94* | 1.20 |
| the same: small, 1.67 | 1.16 | 1.16 | 1.13 | 1.10 | 1.13 |
| the same: large, 1.67 | 1.07 | 1.07 | 1.07 | 1.07 | 1.07 |

**A** cut only a query that would have been refused, to 1 − (backlog − limit) ÷ ramp, and refused at the ramp's end. My guess was that this would do. It fails wherever the limit is already as much as the deadline allows, which is in every small cell: there is no room past the limit to put a ramp in.
Where there was room, the ramp ended just where refusals began, so one batch's worth of chance crossed it. B is this code with the ramp moved.

**B** puts the ramp under the limit. That would cut at the rating too, so it has two guards. The ramp acts only for 250 ms after one of the tenant's queries had no room in full. And it never cuts below the portion that keeps the cell at its rating, which `share.Rating` works out with the ideal server that tenants already use.
Its weakness is the start of a burst, which it admits in full and can't take back.

**C** admits lists whole, and before each round of batches cuts all that wait to one portion. It refuses least, since it can take back. But it only ever ratchets down, and as built it knows nothing of the rating, so in a small cell it idles the machines, and goes on cutting after the overload. It also walks the queue eight times in each turn.
[Its patch](short-answers-at-batches.patch) applies to `167b0d63`.

**D** was chosen. It is B, with C's one advantage as a last resort: just before a refusal, the latest waiting queries give what they can, and only if that lets the query in.

## What each part gains

| part | without it |
| --- | --- |
| Trimming before a refusal | Column B. Mixed deadlines on the small pool break the promise |
| A memory of 250 ms that fades | With the time of 200 queries and no fading, a pool rated at 133 a second cut 4% of the queries in the window after the overload. With 25 queries, the mixed pool answered 0.979 |
| A ramp three times as long as the queue's room | With one time, the large pool at 2.8 answered 0.919 |
| No floor at the rating in a large cell, which only D lacks | On hosts that stall the rating is too high. The floor then held the queue at 11.5 ms, and 3.3% of the answers were late, against 1.5% without it and 1.2% with an earlier ramp too. I first blamed the queries that stalls hold up, but refusing those changed nothing |
| No floor for a cell with no rating | With its capacity as the floor, which a small cell can't reach, the queries that didn't ask got 97.9% |
| Passing a query to another cell from the first excess | `dark-zone` had 0.26% of short answers within its rating, where it would have refused 0.10%. Starting the ramp three times later, or skipping cuts of under 15%, only got that to 0.19% and 0.22%. The cause was uneven cells, and no ramp cures that |

## The invariants, and their cost

- A query keeps all its rows, and counts as offered in full. So the scaler, the routers and another cell see what the caller sent. The rows are held no longer than a full query's.
- Only a list as it was sent can be called invalid. If the model rejects the start of one, it is tried whole.
- A trim leaves one product waiting, and never touches a part that a batch has had. So a result still ends every query, and a hedge never brings scores past the end.
- The portion is a function of the work owed now, of the time since a query last had no room, and of the load over the rating. No miss moves it.
- A cell whose callers don't ask pays a few comparisons for each query, and 2 bytes in each query and reply. One that asks is checked for room twice.

## Results

`sim dark-zone --scale 0.1` keeps every promise. Its worst 10 s answer 99.94% of the queries, 94.9% of all products are scored, and `checkout` gets 99.999% in full. Within the rating, 0.0005% of the ranking queries are short or missed.
`peak` at that scale costs the same to the last digit as before, and four runs of it took 13.1 to 14.0 s of CPU, against 12.7 to 13.7 s.

`bench` on four cores, at 1.7 times a rating of 1,050 queries a second, refused nothing by any of the five protocols, and every score was right. Rows had 128 features, except as JSON, where the run was invalid with them.

## What is left

Where every host is frozen for a tenth of the time, with 3 ms more on each hop, promise 2 is missed narrowly: 98.0 to 98.9% are in time in the worst window or group, mostly just after the overload.
Stalls use most of the 1% there, and the cuts that fade out use the rest. With refusals alone the large pool passes, and the small one fails too. With a fiftieth of the time frozen, every promise holds.

## Many full cells

At full scale, a surge on 47 cells answered only 97.4% in its worst 10 s, and broke the rule that lists are cut first. Most cells refused nothing. A few refused a fifth of their queries.
A cell passes on a query that it has no room for in full, to any cell that isn't refusing. In a general overload that is the one or two whose average has just dipped, and they got the excess of all the others.

A query that has a short answer now leaves only for a cell whose own callers leave room. The same run answers 99.76%, and sends 0.008 of its bytes across zones instead of 0.028.
Taking a refused query back would be exact, but its rows would have to be kept, and both cells would count it as offered. I didn't build that.
