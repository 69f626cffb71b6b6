# One lost packet made a stock client's answer late

**Found by** an independent test, which saw a few answers in millions past two deadlines.

**Cause.** Linux waits at least 0.2 s before it sends a lone packet again.

**Fix.** Each of a gateway's connections has that least wait set to three quarters of the default deadline, by `TCP_RTO_MIN_US`. TCP still adds the round trips that it sees, delayed acknowledgements included.

**Test.** `TestALostPacketOfAnAnswerIsSentAgainWithinTwoDeadlines`. It took 209 ms before.

**Cost.** A client that delays its acknowledgement for longer can get a packet twice. At a quarter of 60 ms, which was tried first, that was 5 to 10% of the answers of a busy pool of connections.

**Left.** The option came with Linux 6.15, and follows the default deadline, not a query's own. `TestKnownIssueALostPacketIsSentAgainInTimeWithTCPsOwnLeastWait`. Sending each answer as two packets was reasoned, not built: the second is still alone once the first is acknowledged. A request's lost packet is sent again by the client's own kernel.
