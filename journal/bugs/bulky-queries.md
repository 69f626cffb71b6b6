# Queries with much besides their products

**Found by** independent testers.

| how it showed | cause | fix |
| --- | --- | --- |
| One query with 12 MB of request bytes took the pool for its whole deadline, and 15 GB were sent for it | The bytes went with each part. The link then seemed to carry fewer products, so the parts shrank | Repeated bytes count as more products. A real model gets such a query whole, and it misses its deadline if that takes too long and its parts would repeat over 64 MiB |
| A tenant of weight 0 with long histories left another 31% in time | Its time was counted in products, and the machines were taken for slow | A batch with unusual bytes that runs long is billed to its tenant, who is confined |
| 1,000 products with 100 KB each were `invalid`, though each call had 20 MB | The limit was checked before the cut to `max_batch_size` | Each call's copies are made by themselves |
| A pool that fell sick called good queries `invalid` if all had over 1 MiB | It kept no rows that large for its controls | A cell keeps up to 64 MiB of them |

**Tests.** `TestLargeRequestBytesAreNotSentWithEveryPart`, `TestATenantsLongHistoriesTakeNoOthersMachines`, `TestTheLimitOnRequestBytesIsForEachCall`, `TestASickPoolBlamesNoQueryThoughAllAreLarge`.

Simulated machines took no query whole, so on those the first case still sent 2 GB. Their policy now learns to at the first bulky query, which costs other clusters nothing. `TestSimulatedMachinesGetLargeRequestBytesOnceToo`.
