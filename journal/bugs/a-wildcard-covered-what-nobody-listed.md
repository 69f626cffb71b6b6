# A caller got another shopper's scores

**Found by** an independent tester, on real processes, with a model that declares no inputs.

| trigger | wrong answers, with status 200 | cause |
| --- | --- | --- |
| `per_row=*` and queries of one product, beside a second output or `--ranking-inputs` | about 155 of 200 | The wildcard took the single shopper for a row, and the model read the first |
| `per_row=*` and a `sample_file`, with N request bytes beside N products | about 197 of 200 | It took the bytes for rows |
| A false `per_row=features,predict` | about 198 of 200 | The probe's disproof stopped only ranking queries. Without `--scores-output` no probe ran. Either way the log said that queries go whole |

**Fix and cost.** See [what a wildcard covers](../what-a-wildcard-covers.md). The log now says "some queries go whole" unless all do.

**Tests.** `TestNoQueryIsScoredWithAnothersShopperBytesOrRows` draws models, declarations, flags and samples, and compares each answer with a direct call. Also `TestAWildcardCoversOnlyTheInputsThatAreListed`, `TestShoppersShareACallOnlyIfEachRowIsKnownToHaveItsOwn` and `TestADisproofOfOneOutputStopsAllMerging`.
