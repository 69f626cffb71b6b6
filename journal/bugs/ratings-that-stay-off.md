# Four ratings that stay too high or too low

No fix was tried for these. Each has a test that is expected to fail.

- **A dead dispatcher of three left two thirds of the rating.** Of 49 such runs, only those by REST with features showed it. Zones have no part in it. The two dispatchers that are left are rated for their JSON, at a cost that is only estimated, and the checker's limit for a dispatcher leaves bytes out. Which of the two is off needs a measurement on a quiet host. `TestKnownIssueDispatchersThatReadJSONAreRatedNearTheirLimit`.
- **A storm of retries** raises the mean size, and the rating in queries follows that for some seconds after it. A real change must be followed within 10 s, and looks the same at first. `TestKnownIssueTheRatingIsBackAsSoonAsAStormOfRetriesEnds`.
- **A listed network limit** isn't known to dispatchers. Pacing batches at it isn't enough, since the policy doesn't count a batch's time on the link against its deadline, and rehearsals have no links. `TestKnownIssueAMachineIsSentNoMoreThanItsListedNetworkCarries`.
- **Noisy machines, or large bursty queries.** Of 120 random fixed pools, 6 were rated at 55 to 75% of their limit. Five had many machines with a `noise_cv` of about 0.2. `TestKnownIssueAPoolOfNoisyMachinesIsRatedNearItsLimit`.
