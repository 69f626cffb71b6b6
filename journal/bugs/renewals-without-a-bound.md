# One connection's renewals kept every registrar crashing

**Found by** an independent tester, on real processes. A tenant of weight 0 said that it was a proxy, and renewed one ID 500,000 times a second. All three registrars passed their memory limit,
and passed it again at each start, long after the client had gone.

**Cause.** A grant of a key that the table already had counted against nothing. Yet each went to the disk and joined the proxy's trail, whose guard counted distinct keys. A start gathered the whole
trail before it dropped the repeats. A client could do the same by reserving its own attempt again and again, and could keep any number of keys young for ever.

**Fix** (`registrar/renewals.go`, `ingress/clientheld.go`).

| what a renewal takes | owner | bound |
| --- | --- | --- |
| a grant on a client's word, with its disk and its entry in a trail | the tenant, or without tenants the connection's group | a second quota, as large as that of new IDs |
| entries for a dispatcher's renewals, while the proxy settles nothing | the proxy | one more for each key, once it has lagged for 12 s |
| the trails of silent proxies | the tenant | 8 entries for each ID that there is room to keep, and then 30 s of its quotas |
| a place at the dispatcher, until the verdict | the tenant or the connection | 200,000 in all, of which a quarter is for those with few |
| memory while a folder is read | | twice the distinct keys |

A refused renewal must not let its key expire while the answer may still wait. So the second of the trail that has the key counts as granted at the refusal.
At first a refusal held back the proxy's whole trail. A second tester showed what that cost: one caller that didn't read made a live proxy look silent, and then stopped every proxy's new IDs.
One quota for both new IDs and renewals was rejected, since a flood of new IDs would then drop the answers that wait.

**Cost.** None for a query that is answered within 1.7 s. A tenant whose proxies hold more unread answers than its quota can renew loses those answers.

**Tests.** `registrar/renewals_test.go` and `TestTheRenewalsThatWaitForVerdictsAreBoundedForEachSender`.
