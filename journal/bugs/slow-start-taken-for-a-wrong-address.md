# On 2 busy cores, `up` and `bench` gave up and blamed the addresses

- **Found by:** the README's test command in a fresh clone on 2 cores. It failed in two runs of two, in 6 and 12 tests.
- **How it showed:** "controller-1 has not reached all of [...] in 1m0s: check --advertise and --ports", on loopback.
- **Cause:** `up` and each of its three controllers plan the first pool before the controllers listen. The longer trials for small pools took one plan of `calm.yaml` from 1.4 s of CPU at `c2b517d` to 8 s. The minute for the controllers to meet ran through that planning. The tests also started eight clusters at once, whatever the cores.
- **Fix:** The minute starts once every controller listens. The three minutes for the whole start still hold. The tests start no more clusters at once than there are cores.
- **Test:** `TestAControllerThatIsSlowToPlanIsNotTakenForAWrongAddress`.
- **Cost that remains:** on 2 idle cores, `up calm.yaml` is ready in 23 s, where `c2b517d` takes 6 s.
- **Wrong guesses:** a starved host, then a stalled disk. The second run had its cores to itself.
- **Not done:** leaving the controllers' plans out. The first leader would then rent a stopgap pool before its rehearsal ended.
