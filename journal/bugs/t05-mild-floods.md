# T5: a tenant within its share lost to mild, large or patient floods

- **Found by:** an independent test (two machines beside deadlines of 10 s, and a restart), and then 200 random floods in the simulator, on pools of 2 to 80 machines. In 44 of those the other tenant had under 99%, and in the worst 16%.
- **Causes**
  - The test for a flood looked back 100 ms. In a small cell that takes twice the tenant's share. A milder flood kept its burst, which is seconds of work there, and the policy refused both tenants alike meanwhile.
  - The policy knew nothing of tenants. Its limits for an overload, and the work of queries with long deadlines that waited behind, counted against everyone.
  - A burst was taken back at once, so the flood's tenant was refused wholly until it had drained, and for seconds after a short flood.
- **Fix**
  - A second test looks back 2 s. An account is refused only while it is over its share and the pool is short, and then smoothly, as fast as its backlog drains.
  - Each query has a standing. Those of every tenant but the one furthest ahead are *favored*: the limits for an overload don't apply to them. That needs no certainty, since it adds no refusal. Those of a tenant that is clearly over its share *borrow*: they need a short queue, and a plan with room to spare. For a large query that room grows when favored ones are lost.
  - A very large query is no longer taken for a stall, which made the cell drop the queries that had waited behind it.
- **Result:** of 400 random floods, of which 200 were new, one cost the other tenant its 99% (98.6%). So did 3 of another 120, at the start of a large tenant's flood. So half the lead is now enough while the queue is nearly full, and none of those does.
- **Cost:** where one of its queries fills the cell, a flood gets fewer of them. Goodput in `tight-cell-flood` fell from 95% of the rating to 84 to 93%, and the other tenant went from 96% to over 99%.
- **Tests:** `TestATenantKeepsItsShareBesideAnyFlood`, `TestAFloodThatWastesMachineTimeCostsOnlyGoodput`, `TestACellPassesItsExcessToOneWithRoom`.
- **What failed, or was guessed wrong**
  - Favoring alone, with no limit for borrowed work: 12 of 200 failed, against 6.
  - The overload's own limit for borrowed work: accelerators had 92% of their rating.
  - Tightening that limit too when favored queries are lost: one bad start held accelerators at 95% for ten seconds.
  - A lead of 2 standard deviations as the bar: tenants at exactly the rating lost up to 2%.
  - Letting a favored query wait for as long as its plan holds. It is then saved by short batches, which lose the next ones.
  - No fixed room for `tight-cell-flood` kept both the other tenant's 99% and 97% of the goodput: a quarter of a deadline gave 98.2% and 97%, and 0.45 gave 99.8% and 82%.
- **Real processes:** with ten servers that take queries whole, a tenant had 99.4% beside a mild flood, and 91.5 to 95.2% before.
- **Left:** a tenant's own queries are still refused for up to half a second after its flood ends, which breaks its 99% in about one random flood of 200.
