# A worker took the version of another model's catalog

**How it showed.** The catalog described `search` at version 7. The worker of `ads`, whose server names no version, joined as `ads/7`, and was refused.

**Cause.** The worker took the catalog's version before it knew which model its server runs.

**Fix.** It takes that version only for the catalog's own model, and otherwise `1`. [No answer names either](../names-of-versions.md).

**Test.** `TestACatalogsVersionIsOnlyItsOwnModels`.
