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
| **the leader saves a digest of 16 characters, and a copy serves only once its order names it** | built |

A first copy could have served at once and been checked later. But a founding loads on all machines together, and two that differ would share queries until the next order. Waiting costs one save for each version.

The digest leaves out the fields that only schedule calls, so that tuning isn't refused, and the fields that are zero, so that a release of Triton with a new field changes nothing. It keeps every field that it doesn't know. A GPU and a CPU often need different files, so each type has its own digest. Under `{model}/versions/{version}` the pool has only one: there the file is edited as a matter of course, and a type's first machine would otherwise settle an old version with the new file.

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

These machines serve before their digest is saved, since a pool must be able to start while no leader is heard.

## What is left

- A configuration that someone else changes on a serving server is found by the next check, within 0.5 s on a machine with up to five versions. Answers until then have it. Checking after each batch would double the calls.
- Two unshared machines that differ from the start may share queries until the leader has saved a digest, which takes about a second.
- Except on shared machines under `{model}/versions/{version}`, the first machine of another type settles that type's digest, whenever it comes.
- KServe and MLServer state no configuration.
- An ensemble's steps have no digests.
