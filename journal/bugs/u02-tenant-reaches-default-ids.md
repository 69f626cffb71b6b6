# U2: a tenant could read and spend the default tenant's IDs

**Found by** an independent test.

**How it showed.** A tenant read its salt from `explain`, and made an ID with the key of one of `default`'s.

**Cause.** A key is the ID's hash XOR the tenant's salt, the hash can be inverted, and `default`'s salt is 0. The salt also followed from the tenant's own token.

**Fix.** Registrars and traces keep a *space* beside each key, which names its tenant. Equal keys meet only in one space, or where a dispatcher named none, as `c2b517d`'s don't.
The key itself is unchanged, so old and new nodes agree on every ID throughout an upgrade. The hole closes as the last of them is upgraded, with no step for the operator.

A new tenant's salt is also random, and `explain` shows a tenant the key without it. That alone was the first fix, and left out the tenants that `c2b517d` had added.

**Tests.** `TestAnEarlierReleasesTenantCannotReachDefaultsKeys`, `TestEqualHashesMeetOnlyInOneSpaceOrWhereNoneIsNamed`, `TestAKeyIsGivenBackOnlyInItsOwnSpace`, `TestATenantCannotLearnItsSalt`.

**Choices.** A new salt, or a one-way hash, gives one ID two keys while it spreads. Reserving both for a while isn't enough: a dispatcher that is cut off from the controllers may use the old one for any time.

**Cost.** With tenants, 4 more bytes for each key, on the wire and in a registrar's memory.
