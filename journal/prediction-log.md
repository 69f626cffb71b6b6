# The prediction log

**Problem.** A ranking team could train only on what its callers logged themselves, and they don't know a query's arm, or which stages answered it. `plan` and `sim` took sizes and loads that someone had typed.

## Where a row is made

| option | result |
| --- | --- |
| In the cell, as it replies | Not built. A prediction can still become a refusal there, a pipeline's stages would each make a row, and a query that is passed on would make two |
| In the ingress stage, for every protocol | Not built. A gateway's front checks the ID's hold again after that, and may fail to encode the answer |
| **Each protocol opens an entry as the query arrives, and adds the response as it writes it** | Chosen. There are two such places, and all else is shared |

A cell lets go of a query's rows once they are sent, so the entry keeps its own reference from the start. Large rows are shared and not copied.

**Sampling is by the ID's hash,** which every query carries already. It draws no random number, so a simulation is the same with the log or without, and callers can work out which labels to keep.
The node protocol doesn't carry the ID's text. Adding it would cost every query bytes for the sake of one in a hundred, so the log has 96 bits of its SHA-256, which any warehouse can compute. The 64-bit key would give a false join about every third day at the peak.

**The writer is a goroutine that polls,** and no `Env.Go`. A loop waits for those as it closes, so a disk that hangs would have kept a dispatcher from restarting.

**Tensors are raw bytes,** with their datatype and shape. That is exact for every datatype, and takes no work for each element. Products, scores and positions are typed lists, since those are what people join and unnest.

**A crash loses the open file.** Parquet's index comes last, so a file can't be read until it ends. The alternative is a second format that can be appended to, and a conversion, for the sake of a minute of a sample.

**A log's traffic is put into the scenario's tree before that is read.** Patching the checked scenario afterwards would have skipped the checks of deadlines, budgets and pipelines, or repeated them.

## Wrong guesses

- Every query seemed to have a digest. The load generator's have only a key, and a digest of 0 is under any threshold, so the first run on real processes logged all of them. The tests had passed, since their callers send text.
- The library's typed reader converts a column of another type, and fills a missing one with zeros. A wrong file would have given a plan, so five columns are read by their pages.
- Steps of 2,500 rows, each known within 2%, seemed enough for a load. But the highest of 60 such steps put a steady 300,000 a second at 309,200 and 317,100 in two samples, and the plan rented for that. Steps are now joined unless they differ beyond chance.

## What it costs

`go test -run - -bench Row ./internal/serve/predlog/logfile`, for 244 products, on a busy AMD EPYC:

| a sampled query | on its own loop | in all, with the writer and the kernel |
| --- | --- | --- |
| IDs only | 1.6 µs | 20 µs |
| 32 features, 31 KB | 2.2 µs | 68 µs |

So 1% of the peak takes 0.06 cores of the dispatchers' 6.6, and 0.005 of their loops' 4.1. With the log off, a query pays for two or three comparisons with nil.
The library adds 8.3 MB to a binary of 89.4 with its symbols, and nothing to the Go client.

**The cost in time is 0.01 points,** where the aim was under 0.1. These are alternate runs of `bench peak --rated 1 --duration 20s` at `e69e6c0c`, on 32 cores of which a hypervisor withheld 0.01. Each kept every promise.

| log | in time | dispatchers' cores |
| --- | --- | --- |
| off | 99.996, 99.995, 99.996% | 4.04, 4.00, 4.38 |
| 1% | 99.987, 99.997, 99.982% | 4.31, 4.32, 4.50 |

Each run with the log wrote 146 to 148 MiB. The dispatchers took 0.12 to 0.32 more cores, which is more than the rows' 0.06. The rest wasn't profiled.

An earlier set resolved nothing, since too many cores were withheld:

| log | in time | cores withheld |
| --- | --- | --- |
| off | 71.2, 16.2, 53.6% | 3.2, 13.8, 8.7 |
| 1% | 99.71, 25.6, 62.0% | 0.5, 12.1, 5.3 |

Its one quiet run wrote 59,391 rows, at 7.3 MB a second, and dropped none.
