# A record check of pipelines, top K and rations

Someone who wrote none of them used these features together, from the manual, and checked each answer against the promises. No run gave a wrong score, a second response, a version that went back, or an overspend.
The host was crowded, so runs on real processes judged order, counts and values, and only the simulator judged time.

## Method

The models were small servers whose scores follow from their inputs, with many ties. One went whole and compared its rows, one had a `per_query` input, and the second versions took one more input each.
A checker of its own worked each answer out again from `stages`: positions, scores, the length of each stage, `shrunk` and `fallback`. It counted the responses to each ID, of which 15 to 60% were sent twice. In each run it caught a score that was changed by hand.

| what was played, on real processes | outcome |
| --- | --- |
| Three pipelines and two tenants by REST, with floods, short answers and top K; canaries of both stages at once; a pipeline changed, removed and added again by `apply` | 2,318 IDs, none wrong. K shrank for the model that goes whole. Each answer fitted the old definition or the new |
| A canary that needs an input which nobody sends | It was rolled back, and no query failed |
| Each dispatcher paused, stopped and killed; then every controller's folder lost, and a restore | 1,163 IDs, none wrong. The pipelines came back as they were |
| `tritonclient` with `classification` and `top_products`, by REST and gRPC | As direct calls give |
| A stand-in for Triton whose configuration was edited and put back five times, with reads of `/config` that took up to 30 ms | 976 batches were scored under an edit. None gave scores under the version's name: those answers named `(unknown)` |
| A tenant's flood by the Go client and the proxy, of plain queries, top K and a pipeline | All 88,987 attempts ended once. About 38,000 were refused without their rows. Two were refused in the 2 s after the flood, and none later |
| `bench` of a pipeline by gRPC, with a flood, a canary, leaders killed with old and empty disks, a budget cut, a reclaim, and a dispatcher and a registrar killed | It found the third bug below. After that fix every promise held, also by `test/audit` |

## What it found

- [A version's new fair queue took every query for a flood](bugs/a-new-versions-queue-took-all-for-a-flood.md). It was first taken for the tail of a flood, until the same misses came with no flood.
- [Top K took `classification` from a server that serves it](bugs/top-k-took-a-servers-classes.md).
- [The checker called a fallback's answers wrong, by gRPC](bugs/the-checker-missed-a-fallback-by-grpc.md).

## What stays

These are from the simulator, with about 55 machines, at 0.8 of the rating, and a flood by a tenant of weight 1 against 3.

| the quiet tenant's worst 10 s, in full and in time | no zones | three zones |
| --- | --- | --- |
| one model | not played with this flood | 100% |
| two stages, where K may shrink | 100% | 98.6% |
| two stages, where it may not | 100% | 99.3%, and 98.7% of products |

The cause wasn't traced. Most of the misses were in one zone, and half of the machines served a dispatcher in another zone. It is a known issue.

In the second after a flood, the tenant that sent it still has some lists cut. With zones that took its short run under 99%, as it does in the last release.

A flood of lists no longer than K breaks `2.goodput`, with about 75%. That clause counts the callers' products, and each product of such a list costs the later stage about four times as much as the declared ones do.

A pipeline's queries are rationed only for a dispatcher's CPU, and not for its machines. On a simulated host that was eight times as slow, 46,882 were sent without their rows, and every promise held.
