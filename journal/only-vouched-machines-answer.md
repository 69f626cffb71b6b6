# Only a machine that is vouched for answers

**Problem.** A machine that wasn't shared answered with any configuration, and only `(unknown)` told the caller: 50 of 150 answers in one tester's run. The digest also missed the workers' flags, an empty `reshape` and `dynamic_batching`. [The earlier design](a-versions-configuration.md#machines-that-arent-shared) had chosen that for availability.

**The rule.** A dispatcher gives a machine batches only while the saved digests vouch for its own (`wire.Digests.Vouches`). The separate queue for other configurations and the 5 s wait are deleted. A refused machine is reported as silent, since it would otherwise be rated.

## Covering more without refusing what was saved

| option | outcome |
| --- | --- |
| hash the new fields into the old parts | Every saved digest would be void at the upgrade, which is now an outage |
| a second digest in each report, as the last release computes it | Reasoned, not built. Three kinds of report would carry it, for good |
| **keep the three parts as they are, and add parts that may say nothing** | Built. The first report that says something settles the part. A test holds digests from the last release's own code |

The last rule also solved a false alarm that we saw only while designing. `dynamic_batching` matters only if queries go whole, and Triton fills it in by itself. As a plain bit, it would have refused the worker of every user who adds `per_row` later. Now a worker whose rows are declared says nothing of it.

`per_row`, `per_query` and `repeat` aren't in the digest. A true one changes no score, and a digest would refuse the worker that corrects a false one.

## False alarms

| cause | fix |
| --- | --- |
| Triton writes a temporary folder into `EXECUTION_ENV_PATH` | Its six random characters don't count. This is the one digest that changes, and it never matched a second load |
| `model.pt2` counted as a setting | Types are compared by the new part, which leaves it out |
| By gRPC, a slow index holds up the read after each batch | The index is timed before the first load. If it is slow, known models are asked for by name, and only a load that fails waits for an unload's memory |

With an index of 4 s, a renewal cost the other models 4,504 of 7,674 queries before, and 0 of 7,908 now. Never reading the index by gRPC was rejected: with a quick one, the wait for memory keeps a host from being killed for lack of it. So an index that turns slow later still stalls the machine once.

## The other rows

| trigger | now | what is left, and why |
| --- | --- | --- |
| An edit is put back within a batch | After each batch the worker also reads Triton's count of calls, which a load resets. If it has fallen, the batch is scored again | A server with no statistics answers every call just as if nothing had happened. A count can also catch up within one batch, if the model was loaded moments before or others call it heavily |
| A new version runs under the old `start` command | Its first digest may not have an earlier version's command that the catalog has replaced | A command that no version had is taken. It is then the version's only one, and `apply` lists it as pending |
| Over 32 versions were retired after the backup | A legacy names all 4,096, and one whose digests it lacks needs `accept-config`. That adds about 10 bytes for each | After 4,096, a version can't be told from a new one by any bounded record. A Bloom filter would refuse new versions at random once it filled |
| A restore hears from nobody | A first digest needs the word, unless another version of the model has it | An informant that is older than the digest, or a lost version whose file now equals another version's. Closing those takes a word for every version, for good, which is no rollout at all |
| Hidden settings, or an edited runtime on a type's first machine | A joining machine's [scores are compared](comparing-scores.md) with its peers' | Shared machines, a machine with no peer left, and changes that the compared rows don't show |

An edited runtime can't be refused outright. The dispatcher and the leader get the same bytes from it as from a pool of ONNX and TensorRT, which the manual promises to serve with no word.

**Cost.** Availability: a type's first machine waits for a controller, and an edit that a polling Triton takes on every machine stops the model until it is undone or accepted. Speed: one more small call after each batch, and for each step, on a Triton with statistics. That wasn't measured; the read of the configuration costs about 0.2 ms of CPU. Triton itself was never run.
