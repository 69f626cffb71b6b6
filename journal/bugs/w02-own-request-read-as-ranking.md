# W2, W22, Q19: a model named `ranker` got its requests reshaped

**Found by** independent tests. A `[batch, list]` model was sent `[5,1]` for `[1,5]`. A second output was dropped, `[N,1]` came back as `[N]`, negative IDs were `invalid`, and a model with outputs `[-1,-1]` never joined.

**Cause.** A free second dimension was taken for 1, and the gateway read a request as a ranking query by its tensors' names alone.

**Fix.** IDs must be `[N]` or `[N,1]`. One call shows whether an output really holds a score for each row. A request that fits what a model named `ranker` declares goes as it was sent.
That would break a model which needs the shopper in every row and declares the ranking form's own types, so the worker tries a single shopper, and says so in its signature.

A second test found that such requests were no longer merged, since each had its own shopper; that one product got another output than two did; and that a model which declares nothing still lost an output.
The shopper is now repeated as in a ranking query, the choice is made once for each model and shows in the metadata, and the probe covers such a model (`ranker_test.go`).

**Tests.** `TestAModelNamedRankerGetsItsOwnRequestsAsTheyWereSent`, `TestAModelWhoseOutputHasAFreeWidthJoins`, `TestAModelThatNeedsTheShopperInEveryRowStillGetsIt`.
