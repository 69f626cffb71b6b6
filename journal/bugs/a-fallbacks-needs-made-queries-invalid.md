# Valid queries were `invalid` when only the fallback couldn't take them

**Found by** an independent tester.

**How it showed.** The fallback was a later stage with a `score_input`. When the first stage's machine died, 120 of 120 queries got `input "prior" is missing`, for an input that callers must not send.

**Cause.** Any call that couldn't be packed made its query `invalid`, also the fallback's.

**Fix.** Such a query ends as its stage did, and the error adds why the fallback couldn't stand in.

**Test.** `TestAFallbackThatCannotTakeAQueryLeavesItAsItsStageDid` in `pipeline`.
