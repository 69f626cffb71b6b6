# Good queries were invalid on the word of sick machines

**Found by** an independent tester, and by a review of a test that had been loosened.

| how it showed | cause | fix |
| --- | --- | --- |
| One sick server of three had another `platform`, or no hash of its weights. 300 of 900 good queries were `invalid`, and it was never ejected | "The same version" meant an equal description, so it counted as its version's only machine | Second opinions, overruling and copies go by the model's and the version's names. The parts of one answer still need equal descriptions |
| Two machines that fell sick together made 5 queries invalid in 20 seeds. A pool that fell sick as a whole made all invalid | A machine that passed its trial batch counted as well | A rejection counts once its machine has scored a caller's rows that were sent later. A control supplies those. Until then the query goes to further machines |

**Cost.** A bad query's `invalid` comes about one batch later, and may take one control, which is billed to its sender. Where nothing has been scored for a minute, it takes up to five calls in each of three cells.
Each version keeps a copy of up to 1 MiB of rows in each cell, which it renews about once a second. [The options](../two-strikes.md#when-a-witness-is-well) have the rest.

**Tests.** `TestSickMachinesMakeNoQueryInvalidWhileOneOfTheirVersionIsWell`, `TestAPoolThatFallsSickAsAWholeBlamesNoQuery`, and `TestTwoMachinesThatFallSickTogetherMakeNoQueryInvalid`, which allows no invalid query again.

**What a second test found.** With nothing scored yet, a bad query asked on past its deadline; it now stops in time. A pool that stayed sick blamed queries once its control's rows had expired; a failed control now stands until the machine scores again.

**Left.** With no control to send, as when every query is over 1 MiB, the word of all who were asked stands. Sick servers that still have the control's products in a cache pass it.

Queries of over 1 MiB [now have controls](bulky-queries.md). The caches were closed later: see [the rule for `invalid`](../confirmed-rejections.md).

## Two machines that are sick for a few queries

**How it showed.** Two of three machines rejected one good query in ten, and scored their controls. Such a query was `invalid` until one happened to reach the third.

**Cause.** In every call that they answer, they are like well machines with a bad query. Only another machine's word tells those apart.

**Fix.** An accused query with half of its time left gets a *full hearing*: up to five machines in each of three cells. One that overrules the witnesses protects the queries after it too. So hearings are rationed, to one a second and four at once for each version and cell.

**Cost.** Up to three more calls a second in each of those, and a later `invalid`. Without the ration, every bad query took a call on each of five machines.

**Tests.** `TestTwoMachinesThatAreSickForAFewQueriesMakeNoneInvalid`. `TestAQueryEndsAsEveryMachineEndsItWhereverTheMachinesAre` bounds the calls.

**Later.** Two machines' word still stood if a query had no time for more, or bad queries had used the ration up. [It now takes three](../confirmed-rejections.md).
