# One delisted product in the sample emptied the pool

**How it showed.** The model began to say 400 to one product of the `sample_file`. Every worker failed its next trial batch and left, and good queries got `overloaded`.

**Cause.** The trial was the only evidence about a server.

**Fix.** A worker keeps up to four queries that its server has scored. A server that scores one of them is well, whatever it says to the trial. And a 400 to a routine trial takes no server out, since one that has had no query has nothing else to show.

**Twins.** A 404 or 503 to the trial still outweighed real queries. And a worker that left for any reason couldn't come back: after 1.5 s of unreadiness, a pool of three answered nothing, and its servers were restarted again and again.
Now any answer to the trial leads to the kept queries. A worker rejoins on them too, with the results of its last probe, if the server names the same version and describes it as before.

**Rejected.** Ignoring every 400 to a trial: older Tritons say 400 to everything once their device is lost, and those must leave.

**Cost.** Up to 1 MiB for each version on a machine, or one query if that is larger. An idle server that says 400 to everything stays in until its next real query.

**Left.** A new worker can't join while its trial fails, nor can one that has scored nothing or whose server names no version, since the probe needs an accepted request. The log of each running worker warns of that. `TestKnownIssueAWorkerJoinsThoughItsServerRejectsItsTrial`.

**Tests.** `oipbackend/specimens_test.go`.
