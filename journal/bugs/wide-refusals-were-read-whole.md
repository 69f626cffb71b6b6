# A flood of wide gRPC calls was read whole, only to be refused

**Found by** a profile of one dispatcher core that was offered three times its limit of `market`'s queries. About 1,200 a second were in time, of a limit near 8,000. It read 700 MB a second, and two fifths of its CPU went on reading and copying.

**Cause.** A gateway can refuse a call on its first 4 KB, if those show its ID. In protobuf a later field may replace the ID, so the start counted only if all the rest was one raw tensor.
`market`'s calls end with their request bytes, after their features. So they never qualified, and nor did those of a model with several large inputs.

**Fix.** The inputs' shapes say how many bytes their raw tensors need. If that is exactly what is left, no valid message has another field there. A refusal then takes about 17 µs, and not 33.
Refusing on the start rations the connection, which costs its other calls a round trip. So three things came with it:

- Only a connection that is mostly refused is rationed, or one that sends a call of over 512 KB.
- A rationed call that is admitted gets all of its room at once. It took two more round trips, and now takes one.
- That wait is taken off its deadline.

**Cost.** [A quiet tenant did worse](../stock-cpu.md#on-32-cores) beside such a flood, in three runs of three.

**Tests.** `TestOnlyAConnectionThatIsMostlyRefusedSendsJustTheStartOfItsCalls`, `TestARationedCallTakesOneMoreRoundTripAndIsAnsweredSoonerByThat` and `FuzzNoValidRequestGainsAnotherIDOrADateAfterAStartThatIsSure`.
