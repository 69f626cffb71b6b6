# Q7: good IDs were `unavailable` for want of registrars

**Found by** an independent test.

**How it showed.** While a gateway shed load, every deadline over 3 s got it. So did a body that took 0.5 s to decode.

**Cause.** The reservation had to end 0.5 s after `Due`, which the answer's margin and the decoding had already moved back.

**Fix.** The query's `Sent` alone decides which registrars count, and the wait for them runs from now.

**Tests.** `TestAnIDIsJudgedByItsFirstByteAndByNoMargin`.
