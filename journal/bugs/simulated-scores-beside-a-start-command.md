# A hand-written catalog gave simulated scores until a real worker joined

**Found by** a reading of [the first fix](w06-simulated-scores.md), which left it.

**How it showed.** A catalog had a `start` command on one type, and no `real: true`. Machines of its other types were simulated, booted first, and answered the real model's callers.

**Cause.** Only the mark, or a real worker, said that the model was real.

**Fix.** A catalog with a `start` command or a `model_url` on any type is read as `real`. `sim` and `bench` still clear that. Such a pool is now rated as any real one, which may take one more machine.

**Test.** `TestACatalogThatNamesAModelServerIsARealModels`.

**What can't be fixed.** A catalog with no mark and no server, run on the simulated cloud before any real worker has attached, is byte for byte what a simulation is given. Refusing one refuses the other.
