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
| noise, and data that changes meanwhile | An output counts only if every machine gives one answer in all 16 calls of 8 rounds. Agreement ends the comparison after one |
| rounding | 1% in a type, and 5% between types or in 16 bits. 0.6.0 had 0.2%, which two builds of one TensorRT engine could exceed. All are judged, not measured |
| a tree's threshold on another type | Over a quarter of at least four different rows must differ. With real rows every 5 s, one row would flip sooner or later |

A dispute lasts until the worker restarts. If agreement ended it, a rolling reload would get the old name back as its last machine changed.

## Who loses

A machine loses to any of at least its standing. From the weakest: one that has lost its name, one that the operator named, a named server that has just joined, and a named server that has been compared. The last never loses. So a replacement with other hidden settings loses alone, and two machines that only the operator named both do.

## Cost

Under `--model-version`, one more call of 16 rows after each batch that holds part of a query, up to 2% of the time for whole queries, and two calls on each machine every 5 s. Any other machine's first answers wait for one comparison, which takes two calls on each of its version's machines. A dispute takes a machine that splits queries out of the pool for about a second. A model sees some callers' rows again.

## What is left

- **Weights that agree on the compared rows.** Until newer rows show them, within about 5 s if they are common, they answer under the name and may share a query. Two servers that have answered every call alike can't be told apart, so only scoring every row twice would close this.
- **A reload on the only machine, or on all at once.** It answers every call as a model on live data would.
- **A cache of live data on each machine** gives steady answers that differ, as other weights do, and loses the name. Its parts of one query would indeed be of two ages.
- Cells that are cut off from each other, queries over 1 MiB that can't be cut, and shared machines aren't compared.
