# A version came back with another configuration

**Found by** an independent test on real processes, before any release had it. Version 1 ran with `--scale=1` in its `start` command, and version 2 with `--scale=2`. Version 1 was retired, and then rolled out again. 205 answers named it, and had the new scale.

**Cause.** A version's digests were part of its entry in the list of models, and went with that entry. No `retire` was needed: a rollout drops the versions that no rollback can reach, and a cluster's first rollout drops all but one.

**Fix.** The settings keep the digests of the latest 4,096 versions to leave the list, and the leader looks there before it saves a first digest. The same list now holds what a restore hears of versions that it has yet to list, which had a list of its own.

Two more faults were found in the same code:

- An informant that turned up after a restore replaced the version's digests whole, so it undid an `accept-config` that had been saved since. The operator's words are now joined.
- Controllers that had restarted together, and might be on old disks, saved a first digest before the registrars had answered. On real processes 249 answers then had an edited command's scores. They now wait, as an unconfirmed restore does.

**Tests.** `TestAVersionThatHasLeftTheListComesBackWithItsConfiguration`, `TestARestoreHearsOfTheConfigurationOfAVersionThatHasLeftTheList`, `TestAWordOnAConfigurationOutlastsALateInformant`, `TestControllersThatMayBeOnOldDisksGiveNoVersionItsFirstConfiguration`.
