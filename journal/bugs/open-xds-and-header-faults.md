# Three faults of the gateway that stay open

An independent tester found each on real processes.

| fault | what was tried | result |
| --- | --- | --- |
| A caller never asks its second xDS server after a crash | Keeping it waiting for a resource | It then asks, but [new channels hang for up to 10 s](xds-list-never-moves-on.md) |
| Callers past an xDS server's limit open connections in a storm | Laying the ring out by weights that have lasted 10 s | The script failed 4 of 5 runs, and 1 of 4 without it. The cause isn't known |
| A burst of large headers makes another tenant late | The misses were traced | That tenant had 89 to 92% in time. Its misses came with the first burst, each garbage collection, and the closing of the connections |
