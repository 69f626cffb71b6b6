# NaN in a list parameter became null, and an infinite parameter was refused

**Found by** an independent tester: by REST, `[0.5, NaN]` reached the model as `[0.5, null]`, and `-Infinity` got "the body isn't JSON".

**Cause.** Python's words were rewritten in every list and nowhere else, as if every list were a tensor's data.

**Fix.** The rewriting knows when it is inside parameters. There an infinity keeps its value at any depth, and NaN makes the query `invalid`, with that cause.

**Test.** `TestPythonsWordsInAParameterKeepTheirValueOrAreRefused`.
