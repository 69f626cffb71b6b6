# A machine is a Pod

## The problem

The ledger's rule needs one thing of a cloud: a saved request launches its machines once, however often and however late it is sent. EC2 has client tokens for that. Kubernetes has only names, and a name is free again once its Pod has gone.
So a create that a dead leader sent, and that a proxy held up, would start a Pod after its money had been spent on another. `TestCallsThatWereHeldUpStartNothing` shows that a real API server accepts such a create.

## The options

Only the last was built. The others lost on paper, or in an independent check's trials with Karpenter.

| option | why not |
| --- | --- |
| Name each Pod after its machine | It fails in the case above. A partial fill isn't final either: a repeat gets more Pods once the quota has room |
| Keep the name taken with a finalizer | It covers only a delay that we guess. A drain waits for the finalizer, and an uninstall leaves Pods for ever, since no controller is left to remove it |
| A Karpenter NodeClaim for each machine | It works on one autoscaler only. A repeated name launched again, and one claim that was kept blocked all provisioning in the cluster |
| A Deployment for each type | Its controller replaces an evicted Pod at once, outside the budget |
| **A scheduling gate and a receipt** | chosen |

**A Pod gets a node only if the receipt of a saved request names it by its UID.** No call to create can be conditional, so we made that call harmless. The receipt is one create, so the first writer decides the outcome, and a withdrawal is a receipt with no Pods.
The patch that lifts a gate names the UID, so it can't reach a later Pod of the same name. A late create still makes an object, which takes a place in a quota until the leader deletes it.

That costs two calls for each Pod and five for each request, and a ConfigMap of about 120 bytes a Pod. A receipt must be written within 3 s of its call's start, which gives a new epoch a bound to wait for: 6 s, where EC2 needs 5 minutes.
A receipt is deleted 4 minutes after the hold of its last Pod. The budget doesn't rest on that time, since a launch expires by its own leader's clock.

Pods aren't named after their machines. An outcome fills a request's first machines, and with 16 creates open at once a quota may refuse any of them. So the receipt decides which Pod is which machine, and the worker reads that from an annotation.

### Strays

An independent check found gated Pods that were still there 30 s after its faults had ended. A restore had wiped a request between its creates and its receipt, so nobody repeated it or withdrew it. Such Pods waited 2 minutes for a receipt, and each new leader began that wait again.
The wait protected nothing but a launch in progress. So a gated Pod is now kept only while this leader is launching its request, and for 10 s after that. Once it is marked for deletion, no launch here uses it.

We looked again for a way to have the API server refuse a late create. A ServiceAccount for each request would replace the operator's own. An admission policy can't read a clock, and reads its parameters from a cache. A token lasts at least 10 minutes. None was built.

## Listing

The ledger lists every 2 s, and 4,000 Pods are many megabytes of JSON. A watch is cheap, but nothing says how far behind it is. So a listing reads the receipts, consistently, for what exists, and the watch says only what has ended.
A watch that lags then holds money for too long, and never frees it too soon. Every fact about a UID can only come true, so replies, events and listings need no order.

We checked these against Kubernetes' "API concepts", "Pod scheduling readiness" and "Resource quotas": a read without a version is the most recent; pages are one snapshot, and expire with 410, as a watch's version does; bookmarks may never come; a quota refuses with 403.
The 410s and 429s in the tests are played by a proxy.

With the API server, etcd, the scheduler and other tests on the same four cores, in one run:

| 4,000 fake Pods | time | calls |
| --- | --- | --- |
| launch | 26 s | 8,038 |
| a listing | 0.1 s | 1 |
| a new leader's first listing | 1.4 s | 36 |
| release | 14 s | 4,004 |

So a cut of thousands of Pods takes over 10 s there. The dynamic client took the unstripped binary from 75 to 82 MB, and each process allocates 0.6 MB more as it starts.

With the chart's own Pods and three real controllers, and all of it on three cores, the launch took 64 s and a cut to 10 Pods took 42 s. The cores were full: in the cut the API server took about 36 core-seconds, the test's own watches 32, and the leader 24. The leader had 110 to 160 MB.
Lifting a gate now clears the Pod's managed fields too. The cut then took 37 and 32 s in two runs, and the launch was no faster. One call that deletes by label wasn't tried, since by default the server deletes those Pods one at a time.

## A certificate for each member

The pods of a StatefulSet share one template, so they mount the same Secrets.

| option | why not |
| --- | --- |
| Each node picks its key from a Secret with all of them | Whoever takes over one node reads every key, so it gains nothing |
| Mount one key by `subPathExpr` | Such a mount is never updated, so a rotation would need a restart |
| A StatefulSet for each member | An upgrade would restart them all at once |
| cert-manager's CSI driver | It must be installed first, and can't be tested without a kubelet |
| **An init container and a sidecar copy the pod's own key to a volume in memory** | chosen |

That costs one more process in each pod, and a flag for `kubectl drain`. It doesn't guard against root on the node, whose kubelet has the whole Secret. Helm issues them, so the dispatchers have a largest number. Workers' names aren't known to Helm, so they still share one.

## The hold, notices and upgrades

Emptied nodes lingered for 29 to 153 s under Karpenter, so the hold is 3 minutes by default. It is a term of the ledger, beside the minimum bill. A new leader starts it again, since the alternative trusts another host's clock with money.
The receipt notes whose hold is over, or each new leader would count every Pod that the request ever had.

A worker takes SIGTERM for a notice, and can't tell our own deletion from an eviction. So a release asks for 2 s of grace, and the worker is killed, as on any cloud. It has no batches by then.

An upgrade would have left the rented Pods on the old image for ever. An outdated Pod now gets a notice of an hour, which reuses all that the controller does for a reclaim, within the budget.

| at the rated 322 queries a second | took | missed |
| --- | --- | --- |
| a restart of every role, and of every rented Pod | 29 s | 1 of 9,322 |
| the eviction of 30% of the spot Pods | 3 s | 0 of 1,082 |
| a node's termination taint | 4 s | 0 of 1,109 |
| a node's drain | 11 s | 1 of 3,388 |
| a rotation of every certificate | 4 s | 0 of 1,376 |

The stand-in starts a Pod in under a second, so these say nothing of a boot that is longer than the notice.

The single misses were HTTP/1.1 requests that crossed a stopping dispatcher's close of their connection. HTTP/1.1 can announce an end only in an answer. So in the last third of the notice, each connection that was open then ends with an answer, at a random moment.
Closing after every answer from the notice's start would cost a handshake for each query until the balancer noticed. With the change, the five events missed 0 of 24,477. A connection that is idle through that time can still meet the race.

## Wrong guesses

- **That holds which fill the budget made the leader release healthy Pods for their money.** They only kept 14 Pods from reaching the 16 that insure the pool. In the notice's last seconds no more could boot in time, so the planner dropped the insurance as a whole, and kept 11. A plan for a notice now releases nothing if the plan for afterwards keeps every machine.
- **That `helm uninstall --wait` waits.** Helm 4.2.0 once returned in 1 s with 12 pods left. Its watcher skips resources whose state it hasn't read yet. The manual now waits by `kubectl`.
- **That a repeated create says "already exists".** Admission runs first, so at a full quota it says "exceeded quota", and a Pod whose reply was lost would be refused in its own place. The contract's test with lost replies gave one Pod where the quota had room for two. A launch now looks for its Pods first, and a refusal counts only once every other create has an answer.
- **That `helm rollback` should apply its values too.** `apply` rightly refuses a budget from before a cut. Helm 4.2 then left the release pending, and refused the next upgrade. Only upgrades apply now.
- **That Helm's revision should be the file's.** A higher revision means "on purpose", so every upgrade with old values could have undone a cut. The chart sets none.
