# An answer names a version only on somebody's word

## The problem

A server need not name its version. Its worker then took the catalog's, `1` by default, and answers carried that name until some check took it away. There were three checks:

| check | what it missed | what it cost |
| --- | --- | --- |
| a fixed request, repeated after batches | a reload that changes only real IDs' scores | up to 2% of a machine |
| eight callers' requests, repeated in turn | a reload that changes none of those | another 2%. A model that reads a feature store lost its name |
| fingerprints, compared among machines and cells | weights that agree on four made-up requests; cells that are cut off from each other | eight to ten calls a join, three kinds of frame, and a connection between cells every 3 s |

[Each](bugs/two-sets-of-weights-under-one-name.md) was added when the one before had been beaten, and a known wrong answer remained: new weights that agree with the old on every request that is repeated.

## The decision

A name needs a source: the server, a load by that name, or the operator's flag on that worker. Without one the answer says `(unknown)` from the start, so there is nothing to take away. The worker keeps a name inside the cluster, since routes and ratings need one.

Reading every source again found two that gave no word at all. A rented machine with a fixed `model_url` counted the leader's order as the operator's word. And every Pod counted as loaded by name, though its template might have the image `server:latest`. In both, a rollout to version 8 would have had the old weights answer as 8. The provider now tells a Pod whether its template has `{version}`.

## Options

| option | outcome |
| --- | --- |
| keep the catalog's name while the model has only one version | It is the old rule. Two servers with different weights are both `1` |
| refuse a server that names no version | Its scores are right, and only the name is missing. KServe's metadata lists no versions |
| `(unknown)` even under `--model-version` | No name could ever be wrong, but such servers could have no canary that a caller can tell apart. A load by name also rests on the operator, who filled the repository |
| keep all three checks for `--model-version` | They would only test whether the operator lied, at the costs above, and couldn't prove that either |
| delete all three | A reload in place is an accident, and no lie: the word was true when it was given. So the first check stays. It is local, makes up no caller's data, and can only take a name away |

The second and third checks are gone: about 1,200 lines with their tests.

## Cost

The loss below was later judged too high, and a [comparison of scores](comparing-scores.md) came back.

Callers of a server that names no version see `(unknown)` where they saw `1`. Two workers with one `--model-version` and different weights both answer under it, where they used to lose it. Under `per_row` they share a query only if the [hash of a fixed answer](bugs/w13-unnamed-weights.md) is equal, which weights that differ only for other inputs also pass.
Machines whose version nobody gave [share none](bugs/unknown-versions-shared-a-query.md).
