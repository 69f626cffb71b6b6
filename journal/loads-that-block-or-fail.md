# Loads that block, fail or leave something behind

**Problem.** The worker and the leader were written against a mock whose loads were quick, never failed by chance, and left the server answering. KServe calls a synchronous `load` on its event loop, a store of model files is sometimes away, and Triton can take many seconds to free memory.

## A load that blocks its server

Three servers held two copies each of four models, and a renewal's load held a server's only thread for 10 s. The worker took the silence for a crash. The leader took the silent machine for a lost one, and ordered the same load on the next. A good version was rolled back, and the other models lost queries.

| option | outcome |
| --- | --- |
| a longer wait for the server | not built. A real hang would cost as long, and a rented machine that is silent for 8 s is released |
| the leader keeps a silent machine in its placement while that reports a load | built first, and removed. It changed nothing in the run below, since the leader forgets an operator's machine after 2 s of silence, before placement is asked |
| **the worker pauses its versions while a load is open and the server is silent** | built. With the two rules below, but without the dispatcher's, 2 of 3 servers still loaded at once, and 76 of 1,085 queries of the other models failed. The batch that was stuck behind the load kept the machine silent for 4 s |
| **the dispatcher reports such a machine as serving, while its worker answers** | built. It holds nothing, so it gets no work. One server loaded at a time, and 2 of 1,325 queries failed |

Two rules go with that. A timeout that overlaps a load counts against no version or query. And a machine doesn't start a load while it has the only copy of some version that isn't on a loading machine. That rule applies to every shared server, since nothing tells us beforehand whether one blocks.

The pause first ended with the load's call. If that had only run out of time, the server was still silent, so the machine took batches and looked lost. The leader then ordered the same load on a second server, which hung too. The pause now ends when the server answers.

**Cost.** In a small pool, loads go one machine at a time. A server that really hangs during a load is restarted after `load_timeout`, and not after about 10 s.

## A load that fails

One failure on any machine rolled a version back.

| option | outcome |
| --- | --- |
| the worker tries again by itself | not built. It can't try another machine, and its other loads would wait meanwhile |
| try another machine at once | not built. Three machines fail within a second if the store is away, and a load that hangs would hold up each of them |
| **the leader tries after 2 s, and after 6 s more on another machine** | built. The count starts again with each copy that loads, so a large pool with rare faults finishes |

A crash and a refused configuration get no such tries, since each costs other versions their service. **Cost:** a damaged version is rolled back after 8 s more, and one that hangs after twice its `load_timeout`.

## An unload that is slow

The next load waited 5 s for the memory, and then ran out of it. It now waits for as long as the index says `UNLOADING`, up to `load_timeout`. The call itself gets a tenth of that, because an unload waits behind a hung load of the same model.

## Ensembles

| option | outcome |
| --- | --- |
| always send `unload_dependents` | not enough. Triton marks a model as loaded by name only when a load changes it. One of the cluster's versions that an ensemble loaded first would go with that ensemble |
| always unload the steps by name | not built. It would take a step that the operator loaded for other uses |
| **`unload_dependents`, unless the machine serves one of the steps, and then by name** | built |

The worker reads the ensembles from the server at each unload, one call for each loaded model, since after a restart it remembers none.

## What the sources say of KServe and MLServer

| claim | what was found | what was done |
| --- | --- | --- |
| KServe's gRPC load has the name in field 1 | true. Triton refuses a request with that field set | the field follows the extension that the server lists |
| KServe serves no index | true. Every failed load was therefore taken for a server that loads nothing | its error text tells the two apart, and a sweep asks for each version by name |
| (not claimed) | KServe's gRPC handler indexes the `None` that its load returns, so it answers `INTERNAL` after a load that worked | after an error, the worker asks such a server whether the model is ready |
| MLServer reloads every version, and frees none by itself | true, but for versions whose folders have gone. No call unloads one version | the manual says so, and advises a model for each version |
| Triton listens on every address | true. Its metrics follow `--http-address` | the manual's command has both addresses |
