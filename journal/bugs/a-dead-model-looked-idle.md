# A model that took none of its queries looked idle

*Model-written.*

**Seen.** A new version needed one more feature, so every call got 400. Its counters didn't move, and `larkspur models` showed no trouble.

**Cause.** A gateway checks a query against the model's declared inputs. It counted the failures only for the whole cluster, and no cell saw them.

**Fix.** The gateway counts them as `rejected` for the version that they name, or else the heaviest. A version with nothing but rejections in 30 s is in trouble. The counts travel apart from those of the cells: in a canary's comparison, one broken caller would otherwise excuse the canary's own failures. `TestQueriesThatAModelDoesNotTakeAreCountedForIt` checks it.

**Left.** A proxy and the Go client check inputs themselves, and tell no controller.
