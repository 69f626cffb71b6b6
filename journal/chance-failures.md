# Tests that failed by chance

CI failed on a virtual machine in a test that had passed twice elsewhere. The cause was [a bug in steering](xds.md), which showed only if a dispatcher looked at its peers in the few milliseconds before its machines arrived.

## How we looked for more

Repeating a test on a quiet host finds little. So we stopped all of a test's processes, or a random half of them, about once a second for 12 to 120 ms, on seven crowded cores. That reproduced the failure once in 24 runs. We also gave each fuzzer 40 s, which for most is over 50 times what CI gives it.

| what failed | cause | remedy |
| --- | --- | --- |
| the race detector, in 1 of 3 runs of the gateway's tests | A renewal's late verdict read a hold that had gone back to a pool, and was in use on another loop | The verdict reaches its hold through a link that the release cuts |
| `FuzzReadProto`, after 190,000 inputs | It expected no parameters on a tensor | It compares them too |
| the stock clients' set-up | A gateway is ready before the leader has heard of the machine, and the leader refuses a first rollout until then | The test waits for the leader |
| a stream through HAProxy | tritonclient raises an exception if its stream fails before the first request | That counts as the refusal which the callback reports |
| the tests of a frozen gateway | A stall made a sound gateway refuse a query of 100 ms | Calls after the first second have 2 s, and must all succeed |
| the test of signals, in every run that a shell put in the background | The roles inherited an ignored SIGINT | The test restores the default |
| a plan from a quick profile | With two timings of each size, one stall counted as the model's pace | The test plans from steady times, and the measured bytes |
| callers that close their half | Eight callers took turns, and used up the second between their 9 s of waiting and the gateway's limit | Each has a goroutine |
| a burst of large tensors, under the race detector | It missed an incidental deadline of 2 s | It has 20 s, as the bursts of parameters do |
| nothing yet | A port that was found by listening and closing could go to another test | A socket that is bound but doesn't listen keeps it |

## Deadlines of 60 ms on real processes

Six tests played scenarios with deadlines of 60 or 200 ms on real processes. They ran at a raised priority, and left out up to 2% of the queries for stalls that the witness had seen.
All six failed under the stalls above. With stalls of at most 30 ms, 1 run of 18 still did. Our own virtual machine stood still for 11 to 26 ms twice in five minutes.

| option | outcome |
| --- | --- |
| run them alone | It takes about three minutes more, and does nothing about the hypervisor |
| excuse promise 1 for a witnessed stall too | Not built. The client gives up 12 ms before its limit, and the witness reports no stall under 30 ms, nor one of another core |
| **play each twice: as it is in the simulator, and with deadlines of 1 s on real processes** | Both must keep every promise, with no query left out. All six passed under the long stalls, side by side |

The price is that CI no longer shows that real processes meet 60 ms. An independent check planted steady delays of 40 and 250 ms, and the runs at 1 s passed. So all but the overload must now also have a median within the short deadline. A delay of hundreds of milliseconds in the tail, or in an overload, still shows only in `bench`, and in the tests at full scale, which need an idle host.
