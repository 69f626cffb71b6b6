# Pods on a lost node kept a cut pending for good

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** Two Pods lost their node and stayed terminating. After a cut to $0.50, the ledger stayed at $0.70, though releasing healthy Pods would have met it.
- **Cause:** An evicted machine counted as saved money at once, and a cut takes draining machines first. Nothing asked whether they had ended.
- **Fix:** When the cloud has agreed to end evicted machines, and left the same number running for 20 s and its lag, their price comes off the budget, and others are evicted. That takes at most half of the budget.
- **A first try failed.** It counted errors too. Another tester halved the budget while EC2 answered every release with 503, and the whole pool was evicted.
- **Cost:** Such a cut takes that much longer. A release that the cloud refuses, as under termination protection, still keeps a cut pending.
- **Tests:** `TestACutIsMetBesideMachinesThatWillNotEnd` and `TestACloudThatEndsNothingDoesNotCostTheWholePool`.
