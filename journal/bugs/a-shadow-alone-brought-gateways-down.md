# A shadow that served alone brought every gateway down

- **Found by:** [a record on real processes](../record-check-of-shadows-and-the-log.md), in its first second of load. It was never released.
- **How it showed:** All three dispatchers and the proxy panicked at once, and one that was restarted did so again.
- **Cause:** A gateway describes a pipeline by its stages' versions. It tested that it knew any version, and then took the last of those that callers may have. A shadow is only the first kind.
- **Fix:** Both use the versions that callers may have.
- **Tests:** `TestAPipelineWhoseStageHasOnlyItsShadowServingBringsNoGatewayDown`.
