# A raised price that came late evicted the only serving machine

**Found by** an independent tester, on real processes.

**How it showed.** During a restore's wait, the leader queued machines for the whole budget. The registrars then told of a raised price, and the one machine that ran was evicted. Every query was refused until others had booted.

**Cause.** The machines that run were repriced within the free money alone, and the queued ones held the rest.

**Fix.** Queued machines give way first.

**Cost.** None.

**Test.** `TestALateRaisedPriceTakesItsMoneyFromQueuedMachinesFirst`.
