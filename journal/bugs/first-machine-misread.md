# Requests that came with a model's first machine were read as ranking queries

**Found by** a reading of the code, and confirmed on real processes.

**How it showed.** A model named `ranker` takes `shopper` and `products` as they are sent. For up to 50 ms after its first machine joined, the same request reached it with the shopper in every row, and came back as `scores`, with other values and another shape. Any model whose inputs have those names was exposed, and so was a named version with its first machine.

**Cause.** A gateway looks at the cells' signatures every 50 ms. With none to go by, it took a request of that form for a ranking query, expecting a refusal. But a cell could have a machine by then.

**Fix.** Such a request still goes to a dispatcher, since refusals are the demand that a model with no machines is rented for. If a real model scores or rejects it, the caller gets `overloaded`. A twin: one that is no valid ranking query, such as one with a negative ID, was `invalid`, and is now `unavailable`.

**Test.** `TestRequestsThatComeWithARankersFirstMachineAreNotTakenForRankingQueries`.

**Cost.** Stock callers are served up to 50 ms later after a real model's first machine joins. The dispatcher counts those few queries as in time.
