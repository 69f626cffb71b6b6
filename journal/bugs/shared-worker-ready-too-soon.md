# A shared worker was ready before it held anything

- **Found by:** an independent tester, on real processes, in plain use.
- **How it showed:** A rolling restart that waited for each worker's readiness took every copy away. 217 of 930 queries failed.
- **Cause:** A worker was ready once a dispatcher had taken it. An unshared one has loaded by then, and a shared one loads only afterwards.
- **Fix:** A shared worker is ready once it has carried out its first order. Later loads leave it ready.
- **Cost:** It stays unready while no controller leads, since it then gets no order.
- **Test:** `TestASharedMachineIsWarmOnceItsFirstOrderIsCarriedOut`.
