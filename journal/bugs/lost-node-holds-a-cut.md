# Pods on a lost node kept a cut pending for good

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** Two Pods lost their node and stayed terminating. After a cut to $0.50, the ledger stayed at $0.70, though releasing healthy Pods would have met it.
- **Cause:** An evicted machine counted as saved money at once, and a cut takes draining machines first. Nothing asked whether they had ended.
- **Fix:** When the cloud has left the same number of evicted machines running for 20 s, their price comes off the budget, and others are evicted. That happens once for each budget and leader, or a cloud that ends nothing would cost the whole pool.
- **Cost:** Such a cut takes 20 s more. If the cloud fails every release for that long, twice as many machines go, and half are rented again.
- **Tests:** `TestACutIsMetBesideMachinesThatWillNotEnd` and `TestACloudThatEndsNothingDoesNotCostTheWholePool`.
