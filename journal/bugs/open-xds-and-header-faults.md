# Three faults of the gateway that stay open

An independent tester found each on real processes.

| fault | what was tried | result |
| --- | --- | --- |
| A caller never asks its second xDS server | [A patch](../xds-next-server.patch), which applies to `546dd8db` | grpc-go then asks the next server after a kill. It wasn't tried with grpcio, or on real processes |
| Callers past an xDS server's limit open connections in a storm | Steadier weights, in the same patch | The script failed 4 of 5 runs, and 1 of 4 without it. The cause isn't known |
| A burst of large headers makes another tenant late | The misses were traced | That tenant had 89 to 92% in time. Its misses came with the first burst, each garbage collection, and the closing of the connections |
