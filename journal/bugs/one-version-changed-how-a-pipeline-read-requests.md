# One version changed how all of a pipeline's requests were read

**Found by** an independent tester, in two forms.

**How it showed.** A canary of 5% needed one more input. From then on every stock ranking query to the pipeline was `invalid`, and the canary, which saw no query, was never rolled back. And a stage with `--ranking-inputs` got such a query unconverted if another stage declared no inputs, so the caller got other products, with status 200.

**Cause.** The gateway converted a request only if every served version of every model took ranking queries. Otherwise all stages got it as sent.

**Fix.** It goes by the versions that the request's shopper may have, as for a plain model. It converts if each model has one that takes a ranking query, so the canary is passed over, and that counts against it. Otherwise the request goes as it was sent, and the pipeline converts it for each stage that reads by place.

**What failed.** The first fix converted the whole request if any stage read by place. A second tester showed that one more input or output still sent that stage unconverted tensors. And giving one model the flag then broke the other, unseen by the canary. The form has to be chosen for each call.

**Tests.** `TestACanaryThatTakesOtherInputsChangesHowNoRequestToItsPipelineIsRead` in `gateway`, and `TestAStageThatReadsByPlaceGetsNoRankingQueryUnconverted` in `pipeline`.
