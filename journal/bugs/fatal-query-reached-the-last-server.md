# A fatal query cost more than two servers, or the last

| how it showed | cause | fix |
| --- | --- | --- |
| Behind a proxy that says 503 in the same words to every call, it crashed both of two servers | A query's first such 503 was taken for a drain, unless the texts differed | Every such 503 makes a suspect. The comparison of texts is gone |
| It broke one server after another, if a broken one says 400 to every call | A 400 followed by a failed trial counted as "down before the call", and a merged batch got no trial at all | It counts as a crash if the server still says that it is ready, and every failed call gets a trial |
| It crashed supervised servers in each round of the search, if there was no time to try its batch one by one, or if it was split | Only a whole query, sent alone, counted its hang-ups | Every query counts them, and ends at its second. Short of time, a batch goes in small groups |

**Cost.** When one of only two servers starts to turn calls away with no warning, the queries of its open batches are lost. A drain and a crash behind a proxy look the same, and one batch is less than the whole service.
A supervised server's culprit now takes its group with it, where the search used to save them at the price of more crashes.

**Left.** The culprit's neighbours in a pool of two, for [the reason given before](h09-fatal-query-again.md).

**Tests.** `TestAFatalQueryLeavesOneOfTwoServersWhateverTheyThenSay`, `TestAFatalQueryBehindAProxyLeavesOneOfTwoServers`, and `dispatch/hangups_test.go`.
