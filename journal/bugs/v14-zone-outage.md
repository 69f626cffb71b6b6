# V14: in a zone's outage nothing was rented anywhere

- **Found by:** an independent test, on real processes and a loopback mock of EC2. The SDK's reference for `DescribeInstances` states the habit.
- **How it showed:** `CreateFleet` was never called for 100 s, and a new leader ended nothing after `budget 0`.
- **Cause:** One failed listing marked the whole cloud as down, and that gated renting. Pings and look-ups asked by filter, which fails too. A new leader learnt the terms only from a listing.
- **Fix:** Renting has no such gate. The cloud counts as working while any call succeeds. Pings name a machine that serves, look-ups name their instances, and EC2's terms are known from the start.
- **Tests:** `TestMachinesAreReplacedAndCutWhileEveryListingFails`, `TestReleasesWorkInAZonesOutageAndForAForgottenInstance`.
- **What failed, or was guessed wrong:** Counting any reply as a sign of health would give up frozen machines while the cloud answers only with errors, and keep a leader with bad credentials in office.
