# The Go client called a wrong model name an overload

**Found by** an independent test.

**How it showed.** A query with `Inputs` for a model that doesn't exist got `overloaded` or `unavailable` from the library, which invite a retry for ever.

**Cause.** The library packs tensors by a served version's signature, and took having none for having no machine.

**Fix.** If the saved names show that there is no such model, the query is invalid.

**Test.** `TestTensorsForAModelThatDoesNotExistAreInvalid`.
