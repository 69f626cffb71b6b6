# A timed ID could be answered twice where a plain one could not

**Found by** reading, after the README had listed a second response for a timed ID: a majority loses it, no witness is left, and the clocks are set back. The question was whether that was new.

It is not. The same faults let a plain ID win again, with the clocks right. But comparing the two kinds rule by rule showed two cases that were.

| case | cause | fix |
| --- | --- | --- |
| The registrars lose a timed key and its birth with the clocks set back. The gateway's renewal brings the key back, and the gateway is then paused for over 30 minutes | Timed keys were left out of the gateways' trails, since the floor stood for them. A renewal has no birth, so nothing did | They go in the trails like any other |
| Folders are replaced, and the cluster goes back to an earlier release | [Copies left timed keys out](going-back-lost-ids.md#folders-that-were-filled-by-a-copy) | See there |

An independent tester also found that two moves had timely IDs refused for a minute. A newcomer never lowered the floor that it starts with. It now does, on the same proof as a restart.

**Cost.** A silent gateway's timed IDs are kept until it is accounted for, as its plain ones are. Under a light load timed IDs take as much memory as plain ones, 200 MB at most.

**Tests.** `TestATimedIDIsKeptForASilentGatewayAsAPlainOneIs` and `TestMovedRegistrarsTakeATimedIDThatWasMadeBeforeThem`. `TestATimedIDWinsAgainOnlyWhereAPlainOneDoes` sends one ID of each kind
through random losses of folders, with no witness and the clocks set back.
