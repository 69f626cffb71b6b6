# H18: a few large frames got a healthy peer dropped

**Found by** an independent test.

**How it showed.** Three answers of 29 MiB closed a proxy's connection. A worker that attached to a wide backlog was dropped 150 times.

**Cause.** A connection was closed once 64 MiB waited for it, before the peer could have read anything.

**Fix.** Past that size it is closed only if its socket takes nothing for 2 s, or at eight times the size. A handler also hears of a frame that is still arriving, which counts as a sign of life.

**Tests.** `TestAPeerThatReadsIsKeptThroughABurstOfLargeFrames`, `TestAPeerThatTakesNothingOfABurstIsDroppedWithNoMoreWrites`, `TestAHandlerHearsOfAFrameThatIsStillArriving`.
