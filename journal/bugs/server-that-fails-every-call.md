# A server that failed every call was never restarted

**How it showed.** After a CUDA assert, Triton fails every call, and still answers its health calls with 200. Two bad queries stopped every model on three shared servers, for good.

**Cause.** A shared machine asked only `GET /v2` whether its server was alive. It took each version's failure for that version's own, and tried to load it again. A worker with one model left the pool, but never restarted its server.

**Fix.** When a version fails its trial, the worker tries the machine's other versions. If none scores, the server counts as crashed: the worker restarts it, or stays out of the pool if it didn't start it. A worker with one model restarts its server too.

**A twin.** A server with a response cache passed its trial batch, so it wasn't even found unwell. After a status of 500 or more, the trial is now also sent with [changed floats](../confirmed-rejections.md), if the model took those when it joined.
That isn't done after a 400, since a pool that has lost its feature store should go on serving what it has cached.

**What an independent check found.** It varied how the server fails, on real processes, with one bad query and three rented machines.

| variation | what happened | fix |
| --- | --- | --- |
| The server hangs, closes each connection, or says 503 or 404 | Two shared machines stayed in the pool with nothing loaded, as `serving` | Any failure of a call that reached the server counts. It must last 2 s, and an open load or batch excuses silence |
| It also stops saying that its versions are ready | The same | A server is restarted if a sound version breaks and doesn't load again, and no other serves |
| A restart doesn't help, as with a failed device | The same, and the cluster's rating still counted them | The machine stays out for 30 s, so a rented one is replaced |
| The model takes only IDs, and its server caches responses | One model had 0 of 172 queries answered, at its full rating | The worker varies the number of rows instead of the floats (`oipbackend/uncached.go`) |

**Result.** On real processes, two bad queries 45 s apart broke four servers of a pool of three. All four were restarted, and 674 of the last 674 queries were answered.

**Cost.** A fault that fails every model of a machine, such as a lost feature store, restarts its server needlessly, and may have a rented machine replaced. After an outage of 20 s, three shared machines were all serving about 5 s later than they had without restarts, with a model that loads at once. Each join takes one more call, and so does each 500.

**Left.** A server with a cache passes for well if it says 400, or if it caches rows and its model has no float input.

**Tests.** `oipbackend/restart_test.go`.
