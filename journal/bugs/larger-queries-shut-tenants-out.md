# One tenant's larger queries had the others refused

- **Found by:** a run in the simulator, made to see what a rating near 0 does.
- **How it showed:** On 7 small boxes, one tenant sent four queries a second of 1,990 products, within its share. The largest declared had 1,000. The rating fell from 125 to 7, and nine in ten of the other tenant's queries were refused for 40 s, by machines that were mostly idle.
- **Cause:** Two such queries that meet are a miss, so that rating is true. But tenants share only the rating. The rule that keeps one tenant's odd queries out of the mix starts at twice the largest size.
- **Fix:** While the rated mix is larger than the declared one, tenants share at least half of the machines' time. The other tenant then has 99.99% in time.
- **Test:** `TestOneTenantsLargerQueriesGetNoOtherTenantsRefused`.
- **Cost:** In such a mix, a flood can keep a small pool busier than its rating, which leaves the large queries less room.
- **Left:** The rating itself still falls, to 0 for queries that the pool can't score in time. Their misses count by products, so any higher figure would be false. Without tenants nothing is refused for it.
  It takes about 20 s to rise again at a hundred queries a second, since the absence of rare queries is slow to show.
