# A configuration that a call showed was not read

**Found by** an independent test on real processes, before any release had it.

| trigger | what happened | cause | fix |
| --- | --- | --- | --- |
| A proxy passes on a Triton's calls for models, and gives 404 for `GET /v2` | A machine with a changed file gave 147 answers in the version's name | The worker read `/config` only if the server listed that extension | A server that can't list its extensions is asked all the same. The answer counts if it has the form of Triton's |
| MLServer's `content_type` changes | 195 answers had other scores under one name | The digest left out the metadata's parameters | It covers the content types. Other parameters stay out, since they may hold a host or a time |
| A configuration takes 1 MiB or more | The model never served | Such a text isn't passed on to callers, and the worker took that for a refusal. Each later read then looked like a change | It reads the digest whenever the call is answered |

**Tests.** `TestAConfigurationCountsThoughTheServerCannotListItsExtensions`, `TestADigestOfAServerThatStatesNoConfigurationCoversItsContentTypeAndNoOtherParameter`, `TestContentTypesAreReadAlikeByBothProtocols`, `TestAConfigurationThatIsTooLargeToPassOnStillHasADigest`.
