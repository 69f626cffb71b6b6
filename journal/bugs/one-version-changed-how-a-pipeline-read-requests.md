# One version changed how all of a pipeline's requests were read

**Found by** an independent tester, in two forms.

**How it showed.** A canary of 5% needed one more input. From then on every stock ranking query to the pipeline was `invalid`, and the canary, which saw no query, was never rolled back. And a stage with `--ranking-inputs` got such a query unconverted if another stage declared no inputs, so the caller got other products, with status 200.

**Cause.** The gateway converted a request only if every served version of every model took ranking queries. Otherwise all stages got it as sent.

**Fix.** It goes by the versions that the request's shopper may have, as for a plain model. It converts if each model has one that takes a ranking query, so the canary is passed over, and that counts against it. Otherwise the request goes as it was sent, and the pipeline converts it for each stage that reads by place.

**What failed.** The first fix converted the whole request if any stage read by place. A second tester showed that one more input or output still sent that stage unconverted tensors. And giving one model the flag then broke the other, unseen by the canary. The form has to be chosen for each call.

**Tests.** `TestACanaryThatTakesOtherInputsChangesHowNoRequestToItsPipelineIsRead` in `gateway`, and `TestAStageThatReadsByPlaceGetsNoRankingQueryUnconverted` in `pipeline`.

## A third tester

The conversion for each call was still too narrow in several ways, and too wide in one.

| what went wrong | now |
| --- | --- |
| A stage with `--features-input x` got another stage's `features`, though the caller had sent `x`. That was new | A version that is sent an input of its own name gets its tensors as they were sent |
| One more input ended the conversion for a stage that declares a shopper for each row, which then scored one product | Any version that takes ranking queries gets that one, as it would without the other input |
| A `score_input` for the next version made every ranking query `invalid` for the serving one | It counts only for a version that declares it |
| A canary with a second output made every query of the Go client `invalid` | That version is passed over |
| A canary that reads by place, and turned callers away, passed. Calls named their version, to keep it from standing in, and so weren't counted as diverted. That was new | They are marked as any call that lacks an input, and counted |

`TestAStageGetsItsRankingQueryWhateverIsSentOrNamedForOthers` shows the first three. The others have only the tester's scripts, on real processes.

## A fourth tester

Converting for every version that takes ranking queries was wrong. It repeated a shopper that a model sums, cut a `per_query` input, demanded features that no stage had declared, and dropped a shadow's new input. A version that takes the tensors as they were sent now gets just those: `TestAStageGetsTheTensorsThatItDeclaresAsTheyWereSent`.

So the third tester's model, which takes a single shopper and pads its scores with zeros, again gets the single one when another input is sent. Its answer is the one that a direct call gives. A model that refuses a single shopper still gets the ranking query.

A converted call could also go to a version that stood in, and that took `features` for its own `x`. Such a call now names its version. Only the tester's script shows that.
