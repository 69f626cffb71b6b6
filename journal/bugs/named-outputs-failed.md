# Named outputs failed, though the server answered them directly

**Found by** an independent tester, with mocks that follow Triton's and MLServer's source.

| how it showed | cause | fix |
| --- | --- | --- |
| Behind Triton's REST port, 40 of 40 queries that named an FP16 or a binary output failed | Triton reads `binary_data_output` only if no output is named | Each named output has `binary_data` too |
| With one query in five naming `predict_proba`, 23% were in time at a fifth of the rating | A merged call named no output if any of its queries named none, so that one never came | Those two kinds of query take a call each |

**Cost.** A batch with both kinds takes two calls. Naming the usual outputs too would take one, but a model may choose its outputs by the request, and some would be lost.

**Tests.** `TestEachNamedOutputIsAskedForAsRawBytes`, `TestAnOutputThatIsGivenOnlyOnRequestFailsNoBatch`.
