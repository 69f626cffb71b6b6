# Stock protocols

**Problem.** Stock clients talk to one address, and know nothing of cells or registrars. Their queries must still load the pool
evenly, and get one response.

The gateway claims the ID itself, then forwards through the same router as the Go package, to its own dispatcher too. The other way
was to forward first and let the serving dispatcher claim. It wasn't built: if that dispatcher died, the gateway would owe a 504
within two deadlines for an ID that it didn't hold. Two things follow. The gateway's own limits answer 503, never 429, because
they come before the claim. And once it has won an ID, it turns `unavailable` from further in into `overloaded`, since a retry could only get 409.

## Requests that age unseen

After a stall the gateway refused everything for 0.25 s, on the guess that any backlog drains in that time. In the audit, a gRPC
stream's backlog from a 3 s pause took longer. Its tail looked new, the first copies' keys had expired, and 4 IDs got two responses.
A longer wait would be the same guess. Waiting until a connection is idle fails both ways: a busy one never is, and one held back by
flow control looks idle. So a connection from before the stall never brings another query, and is closed. Its age comes from the kernel,
which goes on completing connections for a frozen process.

Writing a test for a client that stops reading showed a second way to the same place. Such a stream stopped being read, so its
requests aged, and its 1,024 unsent answers counted against no limit and stayed for ever. They now count, and are dropped after 10 s.
With queries of 2,000 products, the test's process grows by 16 MiB.

## Timing

`BenchmarkInterfaces`, one query after another, milliseconds, single runs on a busy machine:

| step | JSON, 250 | JSON, 10,000 | binary, 10,000 | Go package, 250 |
| --- | --- | --- | --- | --- |
| first version | 4.1 | 5.6 | 4.1 | 4.0 |
| a lone claim doesn't wait for a batch | 1.3 | 6.3 | 1.7 | 4.2 |
| scores are appended to the JSON, not passed through `json.Marshal`, which scanned them again | | 4.1 | 1.4 | |
| neither router nor dispatcher holds a frame for a caller with one query open | 1.3 | 3.7 | 1.5 | 0.5 |

We expected JSON to be the worst, and for large queries it is. But the larger cost was batching that assumed open-loop load: a caller who
waits for each answer never brings the company that a batch waits for.

Scores are written with all the digits of their value as a double. The shortest form that reads back as the same `float32` is
about half as long, but Python parsed it to a different number than the model's, and the exact comparison in `test/stock` failed on `larkspur query --json`.
