# The Go client let a bad deadline pass while a model had no machine

**Found by** an independent test.

**How it showed.** Tensors with a negative deadline got a local `deadline exceeded`, and not `invalid`.

**Cause.** The deadline was checked as the tensors were packed, and with no machine they aren't.

**Fix.** It is checked in that case too.

**Test.** `TestTensorsForAModelThatDoesNotExistAreInvalid`.
