# The common demand took a model's own

- **Found by:** an independent tester, in five ways.
- **How it showed:** A model with a demand of 200 was rated 126 after load had moved between two others, and had 49% in time in another's flood under `auto`. On machines of its own it lost 3 of 10. A flood cut a model with larger queries from 42 to 10. An idle model's old part shrank a slow model's pool from 6 machines to 2.
- **Cause:** The parts of the common demand were weighed against the other demands as they stood. But they sum to more than it after a move, rise before any machine under `auto`, and never fell with no load at all. Larger queries counted as an unmet rise for good.
- **Fix:** Beside own demands, the parts count for no more than the fixed demand, or what the pool has left. Parts that have clearly lost share, or are idle, fall at once on shared machines. Elsewhere their surplus has no claim on a short budget. A larger size is granted as the pool comes to hold it.
- **Cost:** In a shortage, a shared pool's automatic demand loses before its fixed ones do.
- **Test:** `TestAModelsOwnDemandOutlastsAMoveOfTheCommonLoad`, `TestAFloodOnAutoTakesNothingFromAFixedDemandOrFromLargerQueries`, `TestAMoveOfTheCommonLoadTakesNoMachineFromAnotherDemand` and `TestOnSharedMachinesIdlePartsFallWithTheDemand`.
