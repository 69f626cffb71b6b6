# A start command's URL led to another version's server

**Found by** an independent tester. A command printed a fixed URL, at which version 1's server still ran and named no version. 84 of 100 answers named version 2, with version 1's scores.

**Cause.** A `model_url` was checked to be vacant before the start, but a printed URL is known only afterwards.

**Fix.** The worker lists its host's listening sockets before it runs the command. A server that names no version stays out if its URL leads only to those. That costs two readings of `/proc/net` for each start.
To demand that the command's own processes hold the socket would refuse every server in a container.

A reading of that fix found two more cases.

| case | fix | cost |
| --- | --- | --- |
| Two versions' commands race for one port, and the loser has yet to exit | Each worker announces its command's URL and version in the name of an abstract socket. A server that names no version stays out while another version has its URL | The winner waits for the loser to exit |
| The URL is on another host | If the server is ready as its URL is printed, nothing shows whose it is, and it answers as `(unknown)` | Such a command must print its URL first, or its server must name its version |

**Tests.** `TestAServerAtAURLThatTwoVersionsCommandsRaceForIsTakenForNeither`, `TestAServerOnAnotherHostThatWasReadyBeforeItsURLWasPrintedNamesNoVersion`, `TestACommandThatPrintsAnotherServersURLIsNotTakenForIt`.

**A tester of that** had the loser announce first, and had a later server share the port by `SO_REUSEPORT`. A worker that had joined never looked again. It now does at each poll, and answers as `(unknown)` while another version's command may have opened a socket at its URL. `TestAServerLosesItsNameToALaterCommandOnlyIfThatMayHaveOpenedItsSocket`.

**Left.** Until that other command has printed its URL, and the next poll, answers carry the wrong version.
