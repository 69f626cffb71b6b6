# W14: a `start` command's children outlived the worker

**Found by** independent tests. Five servers were left after five stops, and 40 of 100 answers came from an older version.

**Cause.** The parent-death signal reaches only the first process, and nothing signalled its group.

**Fix.** A worker that is killed can signal nobody, and a guardian process could be killed too. So the worker holds both ends of a pipe, each set to send the group SIGKILL when the other closes.

**Test.** `TestAStartCommandsChildrenEndWithItsWorker`.

**Left.** A process that leaves the group isn't reached.
