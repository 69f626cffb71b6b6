# A fatal query cost more than two servers, or the last

| how it showed | cause | fix |
| --- | --- | --- |
| Behind a proxy that says 503 in the same words to every call, it crashed both of two servers | A query's first such 503 was taken for a drain, unless the texts differed | Every such 503 makes a suspect. The comparison of texts is gone |
| It broke one server after another, if a broken one says 400 to every call | A 400 followed by a failed trial counted as "down before the call", and a merged batch got no trial at all | It counts as a crash if the server still says that it is ready, and every failed call gets a trial |
| It crashed supervised servers in each round of the search, if there was no time to try its batch one by one, or if it was split | Only a whole query, sent alone, counted its hang-ups | Every query counts them, and ends at its second. Short of time, a batch goes in small groups |
| It broke every server, if a broken one says 503 or 404 to every call and that it is ready | Those counted as "busy" and "down before the call" | Each makes a suspect, if the worker's own calls then fail too |
| It crashed three supervised servers, if the first took long enough for a hedge | It was tried again beside its hedge | The hedge is its second try |

**Cost.** A server that is so overloaded that it says 503 to a query, the trial and every kept query leaves the pool at once, where it used to have until its next check. When one of only two servers starts to turn calls away with no warning, the queries of its open batches are lost. A drain and a crash behind a proxy look the same, and one batch is less than the whole service.
A supervised server's culprit now takes its group with it, where the search used to save them at the price of more crashes.

**Left.** The culprit's neighbours in a pool of two, for [the reason given before](h09-fatal-query-again.md).

**Tests.** `TestAFatalQueryLeavesOneOfTwoServersWhateverTheyThenSay`, `TestAFatalQueryBehindAProxyLeavesOneOfTwoServers`, and `dispatch/hangups_test.go`.
