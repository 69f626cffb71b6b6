# A restore admitted a revoked client token

*Model-written.*

**What happened.** An operator took a backup with no tenants, added one, and revoked `default`, as the manual advises. After a restore with the registrars down, callers with the client token got 54 predictions of 54.
A backup with one tenant did the same once the operator had repeated that tenant's revocation, as `status` asks.

**Cause.** The wait for [confirmation](../confirming-a-restore.md) blanked the tokens in the list of tenants. An empty list admits the client token, and has nothing to blank.

**Fix.** The wait publishes a withheld default tenant even if the settings list none. If the backup lists none, that ends as soon as most running dispatchers or most registrars have answered, since nothing else could tell of a revocation. So such a cluster needs no operator to serve.

Two costs of that wait were found with it, and removed:

- After a power cut, a good token got 401 until the registrars were up, and callers don't retry that. It now gets `unavailable`, through a proxy too.
- A cluster that sends no IDs, and has never started its registrars, waited for the operator after every power cut. Such registrars can know nothing, so it no longer waits.

**Tests.** `TestARestoreWithholdsAClientTokenUntilTheRegistrarsHaveAnswered`, `controller/withheld_test.go`, `TestAWithheldTokenIsUnavailableAndNotWrong` and `TestAClusterWhoseRegistrarsHaveNeverRunComesBackFromAPowerCut`.
