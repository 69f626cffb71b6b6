# One version changed how all of a pipeline's requests were read

**Found by** an independent tester, in two forms.

**How it showed.** A canary of 5% needed one more input. From then on every stock ranking query to the pipeline was `invalid`, and the canary, which saw no query, was never rolled back. And a stage with `--ranking-inputs` got such a query unconverted if another stage declared no inputs, so the caller got other products, with status 200.

**Cause.** The gateway converted a request only if every served version of every model took ranking queries. Otherwise all stages got it as sent.

**Fix.** It goes by the versions that the request's shopper may have, as for a plain model. It converts if each model has one that takes a ranking query, so the canary is passed over, and that counts against it. It always converts if one reads by place. A stage that then lacks the flag fails with a `model error` that names it.

**Cost.** A pipeline can't mix a model that has `--ranking-inputs` with one that declares nothing at all.

**Tests.** `TestACanaryThatTakesOtherInputsChangesHowNoRequestToItsPipelineIsRead` in `gateway`, and `TestAStageThatReadsByPlaceGetsNoRankingQueryUnconverted` in `pipeline`.
