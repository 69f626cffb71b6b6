# A start command's URL led to another version's server

**Found by** an independent tester. A command printed a fixed URL, at which version 1's server still ran and named no version. 84 of 100 answers named version 2, with version 1's scores.

**Cause.** A `model_url` was checked to be vacant before the start, but a printed URL is known only afterwards.

**Fix.** The worker lists its host's listening sockets before it runs the command. A server that names no version stays out if its URL leads only to those. That costs two readings of `/proc/net` for each start.
To demand that the command's own processes hold the socket would refuse every server in a container.

**Left.** A URL on another host, and two commands that race for one port, of which the loser has yet to exit.

**Test.** `TestACommandThatPrintsAnotherServersURLIsNotTakenForIt`.
