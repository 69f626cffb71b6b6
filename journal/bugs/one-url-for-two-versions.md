# One version's process answered as another

**Found by** an independent tester: 289 of 289 answers for version 2 had version 1's scores.

**Cause.** A shared machine started a process for each version, under a `model_url` with no `{version}`. Whatever was ready at that URL was taken for the new process, and the server named no version.

**Fix.** A machine gives a URL to one process at a time, whether it is configured or printed. It starts no process if a model is already ready at the configured URL, and nor does a machine with one model. The load fails with that cause, so the rollout is rolled back.

**Test.** `TestNoVersionIsGivenAURLAtWhichAnotherAnswers`.

**Left.** A process that takes another's socket over before it prints its URL can answer new connections until it has printed. A command that prints the URL of a server which another worker started is believed, since a sound command may also print only once it is ready: `TestKnownIssueACommandThatPrintsAnotherServersURLIsNotTakenForIt`.
