# U2: a tenant could read and spend the default tenant's IDs

**Found by** an independent test.

**How it showed.** A tenant read its salt from `explain`, and made an ID with the key of one of `default`'s.

**Cause.** A key is the ID's hash XOR the tenant's salt, the hash can be inverted, and `default`'s salt is 0. The salt also followed from the tenant's own token.

**Fix.** A new tenant's salt is random, and `explain` shows a tenant the key without it.

**Tests.** `TestATenantCannotLearnItsSalt`.

**Choices.** A one-way hash of salt and key would need no secret. But old and new dispatchers would then have two keys for one ID during an upgrade, and could answer it twice.

**Still open.** For the same reason a tenant that `c2b517d` added keeps its salt until it is revoked and added again. `TestKnownIssueAnEarlierReleasesTenantCannotReachDefaultsKeys`.
