# T11: a knee that the load never reaches (open)

- **Found by:** `sim scenarios/extra/wrong-knee.yaml`.
- **How it shows:** Every answer is in time, but from the first second the rating is a tenth over the limit of the real machines.
- **Cause:** The catalog overstates the sustained share, and nothing tells the cluster.
- **Why no fix passes the test:** Until a machine has run out of credit, it behaves exactly as one with the catalog's knee does. A rating for the first seconds is therefore the same for both. It must be 80% of the listed limit or more, and a knee can be
  lower than that. Driving a few machines to their knees on purpose would correct the rating after some seconds, at the price of late answers on every pool. That wasn't built.
- **Test:** `TestKnownIssueAKneeThatTheLoadNeverReachesIsInTheRating`.
