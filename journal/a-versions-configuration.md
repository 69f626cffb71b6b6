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

This section tells of the second design. [The third](#one-rule-for-every-machine) has since replaced `own_config` and the digest for each protocol.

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

The read first held the batch's slot, so the server stood idle for it. The slot now goes to the next batch as the scores come, and the answer still waits for the read, which counts as part of its way back.
Sharing one read among batches was not built: a read must start after a batch ends to vouch for it, so each would wait longer. `profile` does the same. A server that states no configuration pays nothing. The read can't see a change that is made and undone within one batch, which takes two loads.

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

## One rule for every machine

The second design left cases that it argued had no fix. A second check played them on real processes, and found both arguments too wide.

| trigger | answers that named the version with other scores |
| --- | --- |
| a backup from before the version's first load is restored, and a server with a changed file reports first | 57 |
| a machine of the same type has a changed file, and calls its server by gRPC beside one that uses REST | 137 of 321, and on shared machines 110 |
| an unshared Triton with a changed file refuses `/config` | 118 of 261 |
| an argument of the catalog's `start` command changes, and the host restarts | 121 of 121 |

They had one cause: whatever the leader couldn't compare, it took on trust. The rule now is the reverse. **After a version's first digest, another is saved only if it agrees with the saved ones, or the operator accepts it.** `control/configs` has it, for shared machines and others alike.

A digest has three parts, since each can be compared among other machines:

| part | compared with | why not with more |
| --- | --- | --- |
| the settings | every type | |
| the runtime: `backend`, `platform`, `runtime`, `optimization`, or with no configuration the metadata | its own type | TensorRT on GPUs beside ONNX on CPUs is the usual mixed pool, and its first start must need no word |
| the `start` command | every machine that ran one, and the catalog's commands at the first load | a server that something else starts has none to show |

The second design had rejected comparing `parameters` across backends, since each backend has its own and sound pools would be refused. That is true, and is now the price: such a pool needs the operator's word once.

### The operator's word

| option | outcome |
| --- | --- |
| `own_config=true` in a type's URL | deleted. It was given before the file existed, so it covered every later edit too |
| a word that replaces the saved digest | not built. After a harmless edit of `start`, it would stop all the old machines at once |
| a word for each version | not enough. A pool whose types differ on purpose would have each rollout rolled back once |
| **a word that adds one digest, and holds for later versions with the same two** | built. A digest leaves out the model's name and version, so unchanged files keep theirs |

The word names the digest, so it can't accept something that changed after the operator looked. A refused copy first waited out its minute after the word. It is now tried at once, and answered 0.26 s later on real processes.

### One digest for both protocols

The worker now turns the gRPC message into the JSON that REST gives, by a table of Triton's fields, and hashes that. This deleted the second hashing routine. The field numbers were checked against the descriptor in `tritonclient`.
A field that the table lacks counts as bytes, so it errs towards a refusal. Generated code for Triton's whole schema would have had the same gap at each new field.

### A restore

| option | outcome |
| --- | --- |
| each dispatcher says which of its machines it has vouched for | not built. It fails once the dispatchers have restarted, which is when a restore is most likely |
| after any restore, a version with no digest waits for the operator | not built. A model with no list of versions would need a word for every version from then on |
| **the digests are a fact that every informant tells** | built. A folder, a dispatcher and a registrar's keepsake all carry them, and a late one overrides what the leader has settled meanwhile |

Until the restore is confirmed, only a shared copy that still serves gives a version its first digest. If no informant knows what ran, the machines must all agree. A disagreement is saved, so the death of the one right machine doesn't end it.

**Cost.** A keepsake grows by about 60 bytes for each real version and type, and the registrars write it with each saved change. With 1,000 models, two versions of each and three types it took 332 kB, and 10 ms of the leader's time to encode (the best of ten runs, on a busy host). A machine whose server states no configuration now also waits about a second if it is the first of its type and version. A harmless edit of `start` needs the word, unless it is one that [says where the server runs](#commands-that-differ-harmlessly). A restricted Triton is asked after each batch, and refuses each time: two chance refusals used to turn the check off for good.

### The read after each batch

It stays on the batch's path. Scores are safe only if the configuration was the same at some moment after they were computed, and no answer of Triton's says which one it used. A read beside the call, or a periodic one, may come before the change.
The gRPC path now keeps the digest of the last message, as REST did. That wasn't measured, and helps only if the server encodes its maps in the same order each time.

## A third check

It played the rule on real processes, with one run for each row. The first three gave wrong answers, and the last stopped a model that the last release serves.

| trigger | at first | now |
| --- | --- | --- |
| [a version is rolled out again](bugs/a-version-came-back-with-another-configuration.md), after its `start` command was edited for later ones | 205 wrong answers after a `retire`, and 225 as a cluster's first rollout | 0 |
| a Triton with a changed file is behind a proxy that passes on only the models' calls | 147 wrong of 402 as another type, and 240 of 487 if all are behind one | 0 |
| MLServer's `content_type` changes | 195 wrong of 392 | 0 |
| a configuration takes 1 MiB or more | never served | serves |

[The last three](bugs/a-configuration-that-a-call-showed-was-not-read.md) were settings that a call does show.

### Commands that differ harmlessly

Two workers on one host had commands that differed in a GPU, a log file, a thread count, a second port or a `taskset`. In all five runs, about half of the answers named `(unknown)`. So they did in a mixed pool whose commands took their port as a plain argument, since the worker hid that port from the hash and the leader didn't.

| option | outcome |
| --- | --- |
| compare a worker only with its own earlier command | not built. A replacement machine has none, and it is the usual way for an edit to arrive |
| accept a command whose answer to a fixed request is equal | not built. The prototype below shows that this misses thresholds |
| ignore any option whose name has `port`, `log` or `thread` in it | not built. `--redis-port` may choose the features, and `--log-scale` the formula |
| **ignore a list of exact names, each with the form of its value** | built, as for Triton's thread counts. An unknown option still counts, so a gap in the list costs a word and no answer |

### The table of Triton's fields

`protojson` would need Triton's whole schema as generated code, many times the table's 50 lines. It also prints 64-bit integers as strings, where Triton prints numbers, and drops unknown fields, which must count. So the table stays. Of 1,440 random configurations from `tritonclient`'s descriptor, only those with sequences or ragged batches had two digests, if every tensor had a datatype.

## What is left

[A later design](only-vouched-machines-answer.md) refuses a machine that isn't shared too, and narrows most of these.

**Settings that no call shows, and that aren't in a command which the worker runs.** Those are a settings file of KServe or MLServer, a file that the command names, the file of a Triton that refuses `/config` on every machine, any server's environment, and the arguments of a server that something else starts. KServe's and MLServer's calls give a model's name, versions, platform and tensors, and MLServer's its content types, but nothing else that it was loaded with. That is from their source: neither was run.

The worker can't find the file, since the URL doesn't say where it is, and it may be in another container. Hashing every file that the command names was rejected: logs, sockets and rotated tokens are named there too, and a folder's settings aren't. What remains is to judge the settings by the answers. A prototype took the hash of the answer to a fixed request as the digest, on unshared machines:

| the later machine has | outcome |
| --- | --- |
| another scale | caught: no wrong answer in 661 |
| a cap that only large values reach | missed: 548 wrong answers in 836 |
| the same files, and a model that reads data which changes every 10 s | taken for another configuration: all 309 of its answers lost their version's name. A shared machine would have refused the copy |

So it misses thresholds, which are what such settings often hold, and refuses sound machines. A tolerance for hardware that rounds differently would only widen the first gap, and a word can't end the second, since the answers keep moving. It was dropped. To the worker this is the same as other weights under one name, and the manual's rule is the same: roll a change out as a new version. `TestKnownIssueAVersionKeepsItsSettingsOnAServerThatStatesNone` shows it.

**A type's runtime is the one that its first machine reads.** If only `backend`, `platform`, `runtime` or `optimization` is edited before that, the type runs the version with the same settings on the edited runtime. No machine of that type has answered otherwise, and the result is the same as a file that was written that way. Refusing it would make the first start of every mixed pool wait for a word. Nor does time tell the two apart, since the planner may first rent a type weeks later. `TestKnownIssueATypesFirstMachineTakesNoEditedRuntime` shows it.

**A restore with no folder, dispatcher, registrar or shared worker left** has lost the digest with the other changes since the backup. If the machines that then report all have the changed file, it becomes the version's. The same holds from the operator's `--confirm` until a registrar that knows the digest is back: one run gave 231 wrong answers in that time, and none after it. A word for each version that has no digest would end that only for the versions in the backup, and would stop every model after the restore of an earlier release's backup, which has no digests.

**A version that left the list more than 4,096 versions ago** has no digest either. The bound keeps a snapshot's share of them to about 400 kB for each type.
