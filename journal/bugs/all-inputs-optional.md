# A worker exited if all of its model's inputs were optional

**How it showed.** A Triton model took either of two inputs. Its worker ended with "the query has no inputs".

**Cause.** The made-up request of a trial left out every optional input.

**Fix.** It has the first input if none is required. If the model refuses a made-up request, the error says to name a `sample_file`.

**Test.** `TestAModelWhoseInputsAreAllOptionalIsTriedWithTheFirst`.
