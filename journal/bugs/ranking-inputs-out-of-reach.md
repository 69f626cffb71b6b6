# Some machines couldn't be told a model's ranking inputs

**Found by** an independent test on real processes, before any release had it. It came with [`--ranking-inputs`](../undeclared-inputs.md).

| trigger | what happened |
| --- | --- |
| A model that declares nothing and takes only `features`, on the simulated cloud or in `bench` | Every ranking query was `invalid`. The error named the flag, but those workers take no flags |
| The flag on a shared machine | Every model that declares its inputs failed to load there |
| A stock ranking query that such a model rejects | The error didn't name the flag |

**Fix.** The model's URL takes the list too, as `ranking_inputs`, so a `start` command can print one for each model. A machine that runs whichever version is ordered applies the flag only to models that declare no inputs. A worker with one fixed model still refuses the flag for a declared one, since there it can only be a mistake.

**Tests.** `TestAModelsURLMayDeclareItsRankingInputs`, `TestRankingInputsLeaveADeclaredModelAloneOnAMachineThatRunsWhatIsOrdered`, `TestAStockRankingQueryThatTheModelRejectsNamesTheFlag`.
