# An update of the chart stopped a second member while one was down

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** With one node lost, `helm upgrade` stopped a second controller and registrar. 98% of queries failed, and no cut could be saved. With no fault, a rollback during an upgrade lost 10 s of queries.
- **Cause:** A StatefulSet whose pods start together waits only for those with higher numbers, and heeds no disruption budget.
- **Fix:** Two admission policies refuse the StatefulSet's deletion of a serving pod while another of its role isn't serving. An upgrade whose settings are unchanged also runs no `apply`, so it needs no leader.
- **Cost:** The chart makes cluster-wide objects, as it already did to watch the nodes. An update waits for a lost node, and each step can leave a `FailedDelete` event.
- **A fault of the first fix,** found by another tester: once the policies had been removed while a pod was down, and added again, every update waited for good. The API server had stopped its cache of StatefulSets. The policy now passes over such an entry. Until the API server restarts, only the policy on pods then guards, which can miss a pod in the moment between its end and its successor. The same holds after a second install.
- **Not chosen,** by reasoning:
  - Pods that start in order. The first can't turn ready alone, and a lost first node would keep the others from being made again.
  - A role that delays its own stop. The grace period ends that, and a whole cluster could no longer be stopped one node at a time.
  - A check while the chart is rendered. It covers neither a rollback nor a node that is lost during the update.
- **Test:** `TestNoUpdateOrRollbackStopsAPodWhileAnotherOfItsRoleIsDown`.
- **Still open:** the rollback showed again in 2 of 3 runs. By reading, both policies are blind if a pod is removed while it still counts as ready. The set's counts by revision can't tell a stopping pod from one of the abandoned revision. A policy that denies on a missing pod would also deny an uninstall. Neither was built.
