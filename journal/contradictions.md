# The 34 contradictions in the manual of 0.5.0

Two independent readers listed them, from the documents alone. Each was checked against today's pages, and where behaviour was in doubt, against the code and a test. The stronger promise wins unless it is impossible.
*Holds* means that the stronger one is now true. An *edge* can't be removed, and is on the [page of promises](../docs/promises.md#where-the-promises-end). *Open* ones are in the README's known issues. *Words* means that only the text was at fault.

| | the stronger promise | verdict |
| --- | --- | --- |
| C1 | A copy on an open connection is covered however long it waits | Holds |
| C2, D1 | No fault allows a second response | Edges, each [argued](bounds-of-one-response.md), and open with tests. The checker still allows none |
| C3 | A rolling restart of registrars shortens no cover | Holds, since they keep IDs in folders |
| C4 | A dated copy is covered for any time | Edge: only if the clocks agree |
| C5 | A caller that stands still keeps its connection for 40 s | Holds. One error after a longer wait is open |
| C6 | Only an undated request's deadline counts from its arrival | Words: every deadline does, since a date may be a second wrong. Promise 2 counts from when it was due |
| C7 | An ID that was `unavailable` can be answered later | Impossible if its dispatcher died with the grant, which looks just like one that answered. The pages no longer say so |
| C8 | A first attempt is never a false duplicate | Holds: the hash has 96 bits |
| C9 | How long an ID stays a duplicate | Words: 30 to 90 minutes. Two pages had older figures |
| C10 | A bad query's neighbours get no error | Holds for rejections. Open for a query that crashes a server of a very small pool |
| C11 | The caller gets the model's parameters | Edge for merged queries: they may tell of another caller's rows |
| C12 | A tenant keeps 99% whatever the others send | Open for floods beyond the CPU. The page on tenants now calls that a bug |
| C13 | Off loopback, everything needs TLS and a token | Discovery now needs a key. Probes say only yes or no, and a kubelet has no token. The API's page names both |
| C14 | A shopper leaves its version only if that has no machines | Words: there are two exceptions, since a version can't score tensors that it doesn't take |
| C15 | A version that isn't serving spends no ID | [Fixed](bugs/go-client-and-a-dormant-version.md), except in Go before a model's first rollout |
| C16 | A resend with the same ID is safe | Holds if it is dated, as the advice now says. Otherwise an edge after 30 minutes or a loss |
| C17 | A model's failure costs 2 calls | Words, in the notes of 0.5.0: that counts the query's tries alone, and not the search for it |
| D2 | No late call or listing passes the budget | Edge: EC2's money is [freed](bounds-of-money.md) once no signature is left, and the listings have caught up |
| D3 | Machines in any state fit each version's budget | Words: a cut is saved before its evicted machines end, and nothing is rented with their money. Both pages say so |
| D4 | The leader never ends another cluster's machine | Holds. A restore over another cluster's folders makes that cluster its own. Instances of 0.3.0 name none |
| D5 | The promises hold while members change | Edges: an untrue `forget`, or a total partition. The first is open with a test |
| D6 | The chart's memory | Words: 12 GiB |
| D7 | The chart's requests fit its protocol | Fixed. Six cores are for 50,000 queries a second, and the default demand is 100. The chart refuses a CPU request or a registrar's limit that is too small for a fixed demand (`TestAMistakeInTheValuesIsNamed`) |
| D8 | Only queries that no pool can meet are left out of the rating | **Open.** A class with 1% of the products and 7 ms is left out, though the pool holds it at 64% of its limit, against 93% without. Counting it would break the clause on under-rating, and let one caller take a third of the others' rating. The cause is that short deadlines are rated so low (`TestKnownIssueASmallUrgentClassThatThePoolHoldsIsInTheRating`) |
| D9 | 30 machines are rated at 80% of their limit | Holds for the reserve (`TestJitterAndTheReserveLowerARatingButNeverUnderRateIt`). Open for short deadlines, and for huge or slow queries |
| D10 | No needed machine goes for a cheaper type | Words: `forbidsDip` allows no dip under a fixed demand that is met |
| D11 | A later format has a later version | 0.5.0 added a chunk under version 1, which can't be undone. A new number now would only break its readers. `TestFormat1IsWrittenAsTheLastReleaseWroteIt` fails if that happens again |
| D12 | A record can hold a restored cluster's versions | [Fixed](bugs/checker-cut-versions-to-32-bits.md) |
| D13 | All that was stored opens whole, and Go programs need only a rebuild | Holds from 0.5.0. The steps in question are for older releases, whose files lack the facts, and for a literal with no field names |
| D14 | Every run of `peak` kept every promise | Words: the page says which runs did |
| D15 | A pool has machines in every zone | Holds (`TestASmallPoolIsInEveryZone`). What a small pool may lack is a spread over types |
| D16 | Which controllers a dispatcher's certificate can halt | Edge. Both pages name the same two cases |
| D17 | `plan` checks a file's models | Words: it reads them. Unless they share machines, it shows the pool for one, and says so |
