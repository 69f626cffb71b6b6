# Comparing the scores of a version's machines

**Problem.** Four servers named no version, under one `--model-version`. Two reloaded weights that differed only for real IDs, and 49 of 50 answers then mixed both sets. [An earlier comparison](bugs/two-sets-of-weights-under-one-name.md) had been [deleted](names-of-versions.md).

## Options

| option | outcome |
| --- | --- |
| fingerprints of fixed requests, as in 0.6.0 | Reasoned. Made-up IDs don't show this reload |
| each worker repeats callers' requests, as in 0.6.0 | Reasoned. It takes live data for a reload, and misses one that comes before the first query, as here |
| score one row of each split query on all its machines | Not built. It puts work on every query's path, and doesn't help whole queries |
| never split or name such a version | It is the only complete fix, and voids `--model-version`, which released programs use |
| **all machines score the same real rows at once, and a worker's own repeat only says when** | Built: 0 of 50 mixed or misnamed, from the first query on |

Live data moves every machine's answer, and a reload only some. So a change in time proves nothing, and only asks for a comparison. The scores wait for its verdict. A whole query waits for half of its time at most, and then names no version.

## What doesn't count

| cause | rule |
| --- | --- |
| noise, and data that changes meanwhile | An output counts only if every machine gives one answer in all 8 calls of 4 rounds. Agreement ends the comparison after one |
| rounding | 1% in a type, and 5% between types or in 16 bits. 0.6.0 had 0.2%, which two builds of one TensorRT engine could exceed. All are judged, not measured |
| a tree's threshold on another type | Over a quarter of the values must differ, and over half of a model's labels |
| one odd query, such as one past the range of FP16 | A tie only puts both sides in doubt, and the next query's rows settle it. They are disputed only by a comparison that begins a second later |

## Who loses

A machine loses to any of at least its standing. From the weakest: one that has lost its name, one that the operator named, a named server that has just joined, and a named server that has agreed before. The last never loses to another type. Among named servers of one type and standing, the more win. So a replacement with other hidden settings loses alone, and two machines that only the operator named both do.

## The first design hurt sound pools

An independent tester [showed that](bugs/the-comparison-hurt-sound-pools.md). These rules replaced its own:

| rule | before | after |
| --- | --- | --- |
| One query convicts no pool, and a dispute that isn't renewed ends after 15 s | 0 of 20 queries answered after one odd one | 20 of 20 |
| An example is cut to 16 rows, or is as cheap, or isn't used. A machine in a long batch declines | 46 of 600 missed | 0 |
| Nobody waits twice for a peer that is away | 15 to 18 of 50 missed in every 10 s | 0 after the first 10 s |
| The more win among named servers, and a reply is checked as a batch is | 71 of 90 right answers had no name | 0 |
| A verdict names who agreed, and clears nobody else | 22 and 31 of 90 wrong, for good | 0 |
| A machine hears after each round whether it is suspected | 4 answers mixed | 0 |
| The check of a whole query needs 6 calls' time to spare, not 10 | the name kept for 20 s | 3 s |

Each figure is of one run. A dispute ends by time, and not by an agreement, since a pool whose queries are too large to go whole sees no rows to agree on. It was permanent at first, so that a rolling reload wouldn't get the old name back as its last machine changed. The answer from before the dispute now tells those apart.

## Cost

Under `--model-version`, one more call of 16 rows after each batch that holds part of a query, up to 2% of the time for whole queries, and two calls on each machine every 5 s. Any other machine's first answers wait for one comparison, which takes two calls on each of its version's machines. A model sees some callers' rows again.

A dispute takes a machine that splits queries out of the pool for about a second at each end. While two sides tie and aren't yet disputed, a split query whose rows they differ on fails: only the dispatcher could send it whole, and it learns that from a new greeting. A sound pool that gets nothing but odd queries for over a second is disputed for 15 s.

## What is left

- **Weights that agree on the compared rows.** Until newer rows show them, within about 5 s if they are common, they answer under the name and may share a query. Two servers that have answered every call alike can't be told apart, so only scoring every row twice would close this.
- **A reload on the only machine, or on all at once.** It answers every call as a model on live data would.
- **A cache of live data on each machine** gives steady answers that differ, as other weights do, and loses the name. Its parts of one query would indeed be of two ages.
- **A rolling reload** gets the old name back at its end, if the machines had never agreed on rows that it changes, or have live data.
- **A new named server whose peers are busy, or whose deadline is too short for one round.** Its word stands until a round goes against it. Otherwise every sound newcomer's first answers would have no name, or fail.
- **A named server that reloads a hidden setting in place** is found only when another machine joins.
- Cells that are cut off from each other, costly queries of tensors that can't be cut, and shared machines aren't compared.
