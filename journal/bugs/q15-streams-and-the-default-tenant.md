# Q15: open streams didn't follow the default tenant

**Found by** an independent test.

**How it showed.** Revoking the last tenant ended `default`'s streams, and revoking `default` didn't end those from before the first tenant.

**Cause.** A stream kept the entry that it began with, and a flag on that stood for revocation.

**Fix.** When the list of tenants has changed, a stream is identified again by its header, as a new one would be.

**Tests.** `TestAnOpenStreamFollowsTheDefaultTenant`.
