# A check of the fixes against what callers saw

A model that wrote none of the fixes wrote this file and ran the check. **It found one wrong answer, which is open.** It found no second response, lost cut, overspend or panic.

## The wrong answer

On shared machines under `{model}-{version}`:

1. Take a backup, and then roll out `ads/8`. It gave 43 right answers.
2. Change that version's `config.pbtxt`, and kill a server. Its copy is refused, as it should be.
3. Restore the backup, which lacks the version and its configuration's digest. Kill another server.

The restored leader saved a new digest, and it was the changed file's. For the next 60 s, 57 answers named version 8 and held the changed file's scores. Once the old file was put back, the machines that loaded it were refused.
That happened in 1 of 13 plays of this fault, so it seems to depend on which copy reports first. A restore keeps cuts and revocations by asking the running dispatchers and the registrars, and digests need the same. No test reproduces it yet. Until it is fixed, put a changed file back before you restore.

## The method

Each cluster had real processes: three controllers, registrars and dispatchers, a proxy, and the simulated cloud, half the time with late requests and lagging listings. Its rented machines ran stand-ins for Triton, whose scores can be computed.
There were three models, one of which declared no inputs and read them by place. Machines were unshared, or shared under either layout.

Callers sent up to about 80 attempts a second, by REST and gRPC, through every gateway. A third were repeats of an ID, at once, within the ID window, or dated and held for up to 50 s. 2% were bad queries. Every attempt was recorded with its outcome.

Meanwhile an operator changed the budget, added and revoked tenants, and rolled out versions that were sound, gave NaN, or loaded slowly or unreliably. It gave `members forget` and `confirm-restore` only when they were true. Faults were drawn at random, and overlapped:

| victim | faults |
| --- | --- |
| a node | kill, pause, SIGTERM, partition, an old or empty disk |
| most registrars | lost, old or moved folders; replacement while the old ones serve behind a partition; a restart while a gateway is paused |
| all controllers | old disks; a power cut; a restore from a backup or a survivor, before the registrars start, or with their folders lost |
| machines | a killed or paused worker or server; a server that fails every call; every server saying 400; a changed `config.pbtxt` |

| code | runs | attempts | predictions | repeats | faults | restores |
| --- | --- | --- | --- | --- | --- | --- |
| four commits while fixes were landing | 12 | 201,440 | 75,914 | 69,361 | 491 | 39 |
| `42e3baa3`, the last change of code, for over 8 minutes each | 3 | 87,965 | 24,924 | 30,487 | 192 | 12 |

As a control, the same check of `ad381864` found 55 wrong answers, 11 answers to revoked tokens and 3 rentals over the budget, in one short run. Four early runs are left out, in which the rig had a wrong catalog or failed to restore after a halt.

## Verdicts

| promise | verdict |
| --- | --- |
| An ID gets at most one response | Held, for about 170,000 IDs |
| A prediction has the named version's scores, for the tensors as they were sent | **Broken once, as above.** Otherwise held. Unshared machines with a changed file answered as `(unknown)`, and no answer mixed two configurations |
| Only a bad query is `invalid` | Held, for 1,487 rejections |
| No dispatcher's version falls, and a version has one content | Held, for about 5,900 versions |
| An acknowledged cut or revocation holds through restores | Held, for 266 changes of the budget and 107 revocations. No dispatcher that had the revoking version gave that token a prediction. Those that lacked it did, for up to 9 s in a partition, as the manual allows |
| No rental takes the ledger over the budget | Held, for 428 rentals. The slowest cut took 13 s, on a cloud with lagging listings |
| A canary that gives NaN is rolled back | 38 were, and none passed. One had every shopper for a second, when the old version had lost its machines |
| `status` names every wait for the operator | Held, for 79 waits |
| No process panics | Held |

## Costs that showed

- On shared machines, two outages of 1.5 s in which every server says 400 now make workers give sound versions up: 3 and 5 of 21 copies in two runs, and none at `ad381864`. Such a version gets no new copy for a minute. Once its last copy's worker was killed too, and the model had no answer for 42 s.
- Through the proxy, a revoked client token gets `overloaded`, and not `unauthenticated`, from a dispatcher that can't check tokens yet.

## Not covered

The host was crowded, so nothing was judged by its latency: neither promise 2, nor an outcome within two deadlines, nor the 10 s in which a wait must be named. The load was light. Nor were these played: real model servers, model servers by gRPC, ensembles, settings files, changes of members, EC2, Kubernetes, upgrades, or separate hosts.
