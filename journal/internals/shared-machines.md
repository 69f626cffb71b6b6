# Inside shared machines

The exact rules behind [shared machines](../../docs/shared-machines.md), as they stood at `b226347a`.

## Loading

A running cluster begins to share when you apply such a file, and can't go back. Its machines serve until shared ones hold their versions, so the budget must pay for both meanwhile. Restart your own workers as shared ones, a few at a time. If the `start` command changes too, accept it for each version that has run.

On a machine of your own, give the worker such a URL, or `--shared` to use the catalog's. The machine is rated once, for all its models.

    larkspur worker --dispatchers HOST:PORT --catalog catalog.yaml --model 'http://127.0.0.1:8000/v2/models/{model}-{version}'

A version serves once it has passed the probe and trial batches. Each may have its own tensors and number of features. The settings in a server's URL are for every model that has none of its own.

| the URL ends in | the repository has | what to know |
| --- | --- | --- |
| `{model}-{version}` | `ads-7/1/`, with a `config.pbtxt` for each version | **Prefer this.** Versions load, fail and unload apart. The inner number must be 1, unless the URL goes on with `/versions/NUMBER` |
| `{model}/versions/{version}`, by REST | `ads/7/` | All versions must have one configuration. The worker sets the loaded model's `version_policy`. A machine's first load follows the file's policy, so delete a failed version's folder, or it fails the older ones too |
| the same, by gRPC | `ads/7/`, with `version_policy: { all {} }` | The same, and every version in the folder is loaded, whatever `memory_gb` says. With another policy a rollout fails, and the old version goes on |

A server that loads nothing on request serves the versions that it has ready, and the leader looks for each on the other machines. Load a new version there before you roll it out.

**Never change a version's weights.** A worker throws away an answer that names another model or version, and loads again whatever its server has dropped. But nothing shows it other weights under the same name and number.

## A version's configuration

Each machine reports a digest of what it has loaded, and answers in the version's name only once the controllers have saved that digest. They save a version's first one, and any other that agrees with it:

| the digest covers | it must be the same on |
| --- | --- |
| Triton's `backend`, `platform`, `runtime` and `optimization` | the machines of one type. So a GPU may use TensorRT where a CPU uses ONNX |
| the rest of Triton's configuration, or the fact that Triton refuses to show it | every type, by REST or gRPC |
| the platform, the tensors and each `content_type` in the model's metadata, if the server shows no configuration | the machines of one type |
| the catalog's `start` command, apart from where it runs | the machines that run one. A type may have its own, if the controllers' catalog had that when the version was first loaded |

A shared machine refuses a copy with any other digest. A machine that isn't shared serves it, but shares no query with the version's other machines, and its answers name the version as `(unknown)`.
`larkspur status` then lists the digest, and `LarkspurOtherConfiguration` fires. Put the old configuration back. Or, if the difference changes no score or is meant, give your word:

    larkspur accept-config ads/7 6f1c2a9b03d4e5f6-0a1b2c3d-99887766

The version may then run with either. The word also holds for the model's later versions, as long as they have the same two configurations. A refused copy is loaded again at once, but a rollout that it has rolled back must be repeated. A shared machine whose every copy is refused doesn't become ready, so a rolling restart stops there.

The worker reads Triton's configuration again after each batch, and throws the scores away if it has changed. The next batch runs meanwhile. That costs one small call, and for an ensemble up to two more for each step. A version serves only while the server answers those calls.

| if | then |
| --- | --- |
| You change only `instance_group`, `max_batch_size`, `dynamic_batching`, `response_cache`, `model_warmup`, `version_policy`, the metrics' settings or a backend's thread counts | Nothing is refused, since they change no answer. A machine takes them when it next reads the file |
| A new version comes with another `config.pbtxt`, under `{model}/versions/{version}` | The rollout is rolled back, and `larkspur models` says why. Put the old file back: until then no new machine can load the old version. By gRPC, the machine that tried loses its copy too |
| A machine loads a version after its file has changed | That copy fails. Under `{model}/versions/{version}` by REST, a worker that has held it through its server's restart gives it the configuration that it had |
| Someone else loads a serving model with a changed file, or Triton polls for it | No answer has those scores under the version's name. The worker takes the version out, and loads it again |
| Types of machine need different files | Use `{model}-{version}`. Under `{model}/versions/{version}` all the machines need the same file |
| The machine isn't shared, and is the first of its type and version | It waits for the controllers to save the digest, which takes about a second. If they can't be reached, it serves after 5 s, as `(unknown)` until they can |
| You restore a backup from before the version's first load | Any controller's or registrar's folder, or any running dispatcher or shared worker, gives the digest back. Otherwise the version gets one once the restore is confirmed, if its machines all agree. If they don't, none answers in its name until you accept a digest |
| You roll out a version again that has been retired, or that later rollouts have dropped | It must have the configuration that it had. The cluster remembers those of the latest 4,096 such versions |
| The controllers have restarted together, and wait for the registrars | A version that has no digest yet gets none until they answer, since the controllers may be on old disks |

Triton shows a file's configuration only by loading it, which may replace the model's other versions. So under `{model}/versions/{version}`, a machine **pauses the old version** while it loads the new one, and the other copies take its queries. By REST that is the first machine of each rollout, and each machine at its first renewal of a model. By gRPC it is every machine in turn. A pool of one machine refuses that model's queries meanwhile.

## Ensembles

An ensemble's digest covers the configuration of each step, and which version of it answers. So give a changed step a new name, or a new version that only the new ensemble names in its `model_version`. Otherwise the old ensemble's copies fail as the new one loads.

An ensemble's steps are unloaded with the last ensemble that needs them, so count them in its `memory_gb`. A step may also be one of the cluster's versions, such as `embed-1`. It then stays loaded on a machine while an ensemble there needs it, even after it has been renewed.
Under `{model}/versions/{version}`, a model that is a step of a loaded ensemble can't be renewed, since that could change the ensemble's answers.

## KServe and MLServer

Use `{model}-{version}` with both. Neither states a configuration, so the worker sees only a change of the `start` command, of the tensors or of a `content_type`. Never edit a version's settings file.

| server | what to know |
| --- | --- |
| KServe | Its `ModelRepository` must implement `load`, or it counts as a server that loads nothing on request. It has no numbered versions |
| MLServer | Under `{model}/versions/{version}`, each load reads every version in the folder again, and none is freed before the whole model is. `memory_gb` must allow for that |
| both | A load may block the whole server. See below |

## When a version fails

| what happens | what it costs |
| --- | --- |
| It doesn't load, or fails its trial batches | It is tried again after 2 s, and after 6 s more on another machine if one has room. It fails when three tries in a row have, with no copy loaded in between |
| Its load hangs | Other loads go on after a tenth of the type's `load_timeout`. At the end of it the load is tried once more, and then the version fails |
| Its load blocks the one server | The machine pauses its versions until the server answers, for `load_timeout` at most, and stays in the pool. No version is blamed |
| An unload is slow | The machine's next load waits for the memory, for `load_timeout` at most |
| Its own process ends, or it hangs on a batch | It is loaded again. It fails if that has happened within 10 minutes, or if it had scored under 10 batches there |
| The one server ends or hangs | The machine leaves the pool. It starts the server again, or waits for it, and loads its versions again. By the rule above, a version that was loading or scoring may fail |

**Where versions share a server, a new one runs on one machine at a time until it has scored 10 queries.** If that server goes down under its queries, it gets no query anywhere for a minute, and its rollout is rolled back even if it had ended. With no version to go back to, each further try costs a server, and doubles the wait.

If a server goes down under it later, each cell runs it on one machine at a time until it has scored 10 more. The third such crash in a row stops its queries for 5 s, and each further one for a minute.

A failure rolls the version's rollout back, and `larkspur models` gives the reason. Any other version that fails gets no new copy for a minute. If its own process was lost and it serves nowhere, the wait starts at 2 s and doubles. If it keeps crashing servers and serves nowhere, that wait doubles, up to half an hour.

## The pool

The leader rents one pool for all the models' load, as `larkspur plan` shows. Batches are shorter than one model's would be, which costs a CPU about 3% and an accelerator up to 15%, or more if all its models are quiet. However small the load, the pool has room for two copies of every version that has a weight or a demand, and for a rollout. A budget that is too small for that goes first on one copy of each, and then on the demand. If a version still finds no room for 10 s, the leader rents more memory.

Each machine times a version's small and large batches as it loads it, and then follows its real ones. So a model that is ten times as slow as the catalog's is batched, placed and rated as such, with no profile of its own. One whose queries go whole is counted at a batch for each.
`catalog`, `floor`, `workload` and `demand auto` are for the whole pool, so they take no `--model`. A model's own `--demand` is rented for on top of `auto`.
If a catalog gives a type more `memory_gb`, its rented machines are replaced. No machine is ordered more than its worker says that it has.

Each model is rated for its part of the time of the machines that hold it, and all the models can be sent their ratings at once. That rating is for its own measured mix. A flood of one model takes none of the others' parts, and each gets its rating when all are overloaded. One model's huge queries may lower the pool's rating, but leave the others rated for their demands. A new model, a higher demand or larger queries get their part as the pool grows for them. The rating leaves out the capacity of new machines that are still loading.

## Where the copies go

Each version is on two machines at least. Its copies gather in as few cells as its load allows, with one in each of the callers' zones if there is memory. Accelerators get the busiest models. Copies follow the load, and a model whose share is climbing gets them ahead of it.

A REST or gRPC caller reaches any dispatcher of its zone. So if the settings' `protocol` is one of those, models also get copies in every cell, and their queries are scored where they arrive. Those with most load for their size go first,
until the fewest safe copies fill 70% of the memory, or the shorter batches would cost 0.5% of the machines' time. In `market --scale 0.1`, 92% of the queries take one hop.

A copy that moves is loaded before it is unloaded, and the leader releases a machine only once its copies are elsewhere. It starts on that as soon as a machine has a reclaim notice. `larkspur drain` waits for up to a boot and 3 minutes, unless you repeat it. A budget cut can't wait, and takes the machines that the models miss least.

A new version is first loaded on one machine. The others follow, about a quarter of each cell at a time, since loading slows a machine's batches. Where versions share a server, a machine also waits while it has the only copy of some version that isn't on a loading machine. Smaller copies move if it fits nowhere. It gets its shoppers once its copies are loaded, and the old version is unloaded 3 s after it has lost them all.

## Limits

- A restore that hears from nothing which knew a version's digest takes that of the machines which report, if they agree. Of the versions that had been retired or dropped since the backup, it hears of only the latest 32.
- The digest leaves out a worker's own flags for ranking queries, such as `--scores-output`. Each worker does as its flags say, so give all of a version's workers the same ones.
- A type's backend and `optimization` are those that its first machine reads, as its rounding is that of its hardware.
- A file with sequences, ragged batches or a field that is newer than this release has another digest by gRPC than by REST. A pool that uses both needs your word once.

- A worker that starts beside a running server unloads the cluster's versions that it isn't to hold. It leaves any other model there, even a version that was retired while it was away.
