# The chart applied nothing, or waited for what only its apply could bring

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** After a restore from before a spot price was raised, every new Pod was refused, and `helm upgrade` with the present values succeeded without applying them. A cut was dropped likewise after `--no-hooks`, or by an install on kept disks. `helm upgrade --wait` couldn't raise a budget of 0. No page said how to restore on Kubernetes.
- **Cause:** The only apply was a hook. The chart left it out if the last revision had the same values, which says nothing of what the controllers hold. And Helm runs a hook once the pods are ready, which no dispatcher is without a machine.
- **Fix:** Every revision has an ordinary Job that applies its values, and tries again until there is a leader. A refusal is final, so `apply` now exits with 3 for one. The hook only repeats the apply, so that Helm fails unless new values are saved. The manual has the steps of a restore.

| option | what goes wrong |
| --- | --- |
| the hook at every upgrade | An upgrade that mends a cluster with no leader fails, and `--atomic` undoes it. A budget of 0 still can't be raised |
| a hook before the upgrade | It keeps such an upgrade from starting, and a new type has no PodTemplate yet |
| the ordinary Job alone | By default Helm reports success for a cut that was refused |
| dispatchers that are ready with no machine | `helm install --wait` returns before a query can be answered |

- **Cost:** Each revision saves a version or two, and leaves a finished pod. A slow first install leaves failed ones too. A rollback now applies its values. One upgrade can't both enlarge the registrars and raise the demand past their old room: it fails, and passes when it is repeated.
- **Tests:** `TestTheValuesReachARestoredClusterAndOneWithNoMachines`, which runs the manual's steps, and `TestAnotherInstallResumesTheClusterAndNeverFoundsASecond`.
