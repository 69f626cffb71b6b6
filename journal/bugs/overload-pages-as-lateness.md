# An overload paged as lateness within the rating

- **Found by:** an independent tester, with a real Prometheus.
- **How it showed:** A cluster that had had no rollout was sent twice its rating, and `LarkspurLateAtRatedLoad` paged.
- **Cause:** Its one model has counts and no rating of its own. The rule took "not known to be above its rating" for "within it".
- **Fix:** Where no version has a rating, the rule goes by that of the cluster.
- **Test:** "an overload of a cluster that lists no models only raises a ticket", in `deploy/alerts_test.yml`.
