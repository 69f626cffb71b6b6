# Six cells cost stock callers their promise on a quiet host

- **Found by** the comparison with `c2b517d`: `bench peak --scale 0.1 --duration 20s --protocol grpc`.
- **Cause:** The [fix for frozen dispatchers](t10-noisy-hosts.md) gave that pool six cells in place of two. Stock callers don't steer by what a cell has to spare, so the smaller cells refused more, and six gateways took twice the CPU.
- **Fix:** Only a pool for the Go client is spread over more dispatchers than it needs.
- **Test:** `TestAPoolForStockCallersGetsOnlyTheDispatchersThatItNeeds`.
- **Cost:** As with `c2b517d`, a freeze of 200 ms in one of two cells breaks a stock caller's window.

| dispatchers | cores | in time, three runs | `c2b517d`, in turn |
| --- | --- | --- | --- |
| six | 8 | 96.3, 92.6 and 61.4% | 98.0, 97.4 and 85.5% |
| two | 8 | 99.99, 99.65 and 99.57% | 99.94, 99.86 and 99.45% |
| as planned then: six, and two for `c2b517d` | 32 | 99.81, 99.72 and 99.00% | 100% each |
