# A version's configuration

**Problem.** Under `{model}/versions/{version}`, Triton has one `config.pbtxt` for all of a model's versions. The worker loaded a new version by sending the running configuration back with another `version_policy`. So a new version ran with the old file, while a machine that started later read the new one. With a changed `scale` parameter, 91 of 200 answers had both sets of scores in one list.

That is one case of a kind. A machine that starts after the file has changed gives the *old* version the new configuration. So does a restarted server, and a rollback. By gRPC, a plain load reloads the serving version with whatever the file says.

## What Triton does

This is from `model_repository_manager.cc`, `model_lifecycle.cc` and `model_config_utils.cc`. Triton itself was never run.

- No call reads a model's file without loading it. `/config` gives only what is loaded.
- A load with no override gives every version that the file's policy picks the file's configuration, and unloads the rest.
- **After an override, a plain load may do nothing.** An override sets the configuration's recorded time to now, and a later load reads the file only if something in the folder is newer. The comment there says that the next load undoes the override, and the code doesn't.
- A version is loaded again, beside its serving copy, if anything but `version_policy` and `instance_group` differs from the configuration that it was *given*. `/config` shows the one that the backend *completed*. So the first pin loads a second copy.

The third point sank the first design, which made a plain load and then compared `/config`. It would have refused the first rollout. A repeat of that rollout would have found the load doing nothing, read the old configuration back, and passed. The mock now has this habit, and the test rolls out twice.

## Who knows the right configuration

| option | outcome |
| --- | --- |
| refuse the layout | not built. It is documented, and most users never change the file |
| each worker remembers what it loaded | not enough: a new machine remembers nothing. It is kept for a server's restart, where it lets the worker restore the old configuration |
| the leader compares the machines' reports, and saves nothing | not built. After a rollback or a full restart there is no report to compare with |
| the leader saves the whole configuration, and machines load by override | not built. New machines could then load the old version after the file has changed, but gRPC can't send it, `instance_group` differs by host, and every order would carry kilobytes for each version |
| **the leader saves a short digest, and a copy serves only once its order names it** | built |

A first copy could have served at once and been checked later. But a founding loads on all machines together, and two that differ would share queries until the next order. Waiting costs one save for each version.

The digest leaves out the fields that only schedule calls, so that tuning isn't refused, and the fields that are zero, so that a release of Triton with a new field changes nothing. It keeps every field that it doesn't know. A GPU and a CPU often need different files, so a type can have its own digest. Under `{model}/versions/{version}` the pool has only one: there the file is edited as a matter of course, and a type's first machine would otherwise settle an old version with the new file.

## Reading the file beside a serving version

| option | outcome |
| --- | --- |
| serve on through the load, and read `/config` after each batch | reasoned, not built. It loses no time under the policy `all` on a model that was never pinned. By REST nearly every model is pinned, and must be unloaded for its file to be read |
| **pause the other versions on that machine, and check each before it resumes** | built. One rule covers REST and gRPC |
| every machine reads the file | not built for REST. One reading settles the digest, and a machine whose running configuration has that digest can pin the new version with no pause |

**Cost.** On the first machine of a rollout, the old version is out for three loads: the new version from the file, and then both by a pin. That unload in between also avoids the second copy: two versions peak at two copies' memory, where they took three. A pool of one machine refuses that model meanwhile. `{model}-{version}` has no pause.

## Machines that aren't shared

Such a machine starts its server by itself, so a replacement reads the changed file too. It declares its digest in its hello, the leader saves the most common one for each version and type, and the dispatchers compare.

| what a machine with another digest does | outcome |
| --- | --- |
| it is refused, as a shared copy is | not built. A Triton that polls its repository takes an edit on every machine within seconds, so one edit would stop the model. Copying a new version's folder just before its `config.pbtxt` would too. Rented machines would be replaced without end |
| no two digests ever share a query, with nothing saved | not built. A GPU and a CPU could no longer split a query, and one name would still have two sets of scores |
| **it serves as a model of its own, and its answers name the version `(unknown)`** | built. That is what already happens when a named version's weights change |

## Four ways round the first design

An independent check played these on real processes, with a stand-in whose scores are multiplied by a parameter. Each row is one run, and "wrong" counts the answers that named version 1 and held the changed scores.

| trigger | wrong at first | wrong now |
| --- | --- | --- |
| someone reloads a serving model with a changed file | 2 on a shared machine, 3 on another | 0 |
| an ensemble's step has changed when a new machine starts | 119 of 270 | 0 |
| a machine of another type starts after the file has changed | 300 of 751 | 0 |
| unshared machines differ from the start | 87 of 290, of which 70 mixed both | 0 |

### A change behind the worker

The worker first read the configuration twice a second, on the guess that a read after each batch would cost too much.

| option | outcome |
| --- | --- |
| read it more often | not built. Any gap lets some batches through |
| read it only where the server can reload | not built. No call says that without trying a load, and a supervisor can restart any server with a new file |
| **read it after each batch, before the scores count** | built. A batch of 100 rows on a mock that takes no time to score went from 0.18 to 0.27 ms by REST, and from 0.15 to 0.29 ms by gRPC (means of three runs, on a busy host) |

`profile` makes the same read, so a new profile includes it. A server that states no configuration pays nothing. The read can't see a change that is made and undone within one batch, which takes two loads.

The read's cost grows with the configuration. These are the worker's milliseconds of CPU time for each query of one batch, on real processes, with one run each on a busy host:

| configuration | by REST, without the read | with it | by gRPC, without the read | with it |
| --- | --- | --- | --- | --- |
| under 1 kB | 0.37 | 0.61 | 0.49 | 0.68 |
| an ensemble of two such steps | 0.32 | 0.86 | 0.41 | 1.33 |
| 100 kB, in 1,000 parameters | 0.42 | 0.92 | 0.51 | 13.9 |
| 1 MB, in five parameters | 0.41 | 1.66 | 0.50 | 33.8 |

By REST the worker keeps the digest of the last text that it read. By gRPC it computes the digest each time. A read that fails is [made again](bugs/a-failed-read-of-the-configuration.md). While every read fails or hangs, the model is out of service, and a shared machine restarts a server that it has started.

### Steps

The digest of an ensemble now covers each step's digest, and the version that answers for a step with `model_version: -1`. The second matters as much: a new version of a step gave 135 wrong answers of 307. The cost is up to two more reads for each step, after each batch.

### Another type's first machine

| option | outcome |
| --- | --- |
| each type settles its own digest | built first. It gave the third row above |
| one digest for all types, unless the operator says otherwise | not built. Every pool of TensorRT and ONNX would need the setting, and would then be no safer than with the next option |
| **types with the same `backend`, `platform` and `optimization` must agree, unless one's URL has `own_config=true`** | built. The digest begins with a hash of those fields, and the leader gives a new type the saved digest that begins alike |

Thread counts would have been the usual false refusal, since they follow a type's cores. So the digest leaves out those of the four common backends.

### Before the first save

An unshared machine first served at once, so that a pool could start while no leader is heard. It now waits for the save. With no leader it serves after 5 s, as a model of its own whose answers name `(unknown)`. A type and version that have a saved digest never wait. Waiting for good would have let a polling Triton's next version stop a cluster whose controllers are away.

### Found by reading

- A cluster with no list of models forgot a version's digest as soon as no machine ran it, and again at its first rollout. Servers that went back to an old version gave it the new one's file, under its old name. It now keeps 64 digests, and the rollout carries them over.
- The digest depended on the order of the inputs and outputs. Triton's own tests of a completed configuration accept several orders (`qa/L0_model_config`), so two servers with equal files could have been told apart. The order now counts only for PyTorch, which can bind tensors by place.

## What is left

**KServe and MLServer show no settings.** Their calls give a model's name, versions, platform and tensors, and MLServer's also its content type, but none gives the arguments or the settings file that it was loaded with. That is from their source: neither was run. The worker can't read the file itself, since the URL doesn't say where it is, and it may be in another container. What remains is to judge the settings by the answers. A prototype took the hash of the answer to a fixed request as the digest, on unshared machines:

| the later machine has | outcome |
| --- | --- |
| another scale | caught: no wrong answer in 661 |
| a cap that only large values reach | missed: 548 wrong answers in 836 |
| the same files, and a model that reads data which changes every 10 s | taken for another configuration: all 309 of its answers lost their version's name. A shared machine would have refused the copy |

So it misses thresholds, which are what such settings often hold, and refuses sound machines for good. It was dropped. To the worker this is the same as other weights under one name, and the manual's rule is the same: roll a change out as a new version. `TestKnownIssueAVersionKeepsItsSettingsOnAServerThatStatesNone` shows it.

**A type with a digest of its own takes the file that its first machine reads.** That is a type with another backend, platform, optimization or protocol, or with `own_config=true`. No machine has read its file before, so there is nothing to compare it with: an edit looks the same as a file that was written that way. Comparing only `parameters` across backends would refuse sound pools, since each backend has its own. Only starting a machine of every type for each version would close it, at the price of renting types that the plan doesn't want. `TestKnownIssueATypeWithAnotherBackendTakesNoChangedFile` shows it.

### Where those arguments fall short

A second check tried to break both, on real processes. Each holds for its main case, and is too wide.

| argument | it holds for | it doesn't hold for | what would close that, and isn't built |
| --- | --- | --- | --- |
| the settings can't be seen | a settings file, or a server that something else starts | Arguments in the catalog's `start` command, which the worker itself passes. After a changed argument and a restart of the host, 121 of 121 answers had the new scores under the old version | A digest of the command. It would also refuse harmless changes, such as a number of processes |
| there is nothing to compare with | a type whose file is written for another backend | The protocol. A machine of the *same* type, with a changed file and a `grpc://` URL, gave 137 wrong answers of 321 beside one that used REST, and shared machines 110. The file had been read before. Only the two digests can't be compared | One digest for both protocols. That needs Triton's whole schema, or a second digest of just the fields that the worker knows |

A third case remains. An unshared machine whose server always refuses `/config` has no digest, so it isn't compared, even if the version has a saved one: 118 of 261 answers were wrong. Naming its answers `(unknown)` would close that. A shared machine already refuses such a copy.
