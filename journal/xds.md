# Dispatchers steer stock gRPC callers by xDS

## The problem

A stock gRPC caller with `round_robin` knows no zones and no weights, and sends a frozen dispatcher its share for the whole fault. `bench` hid that, since its callers had a balancer of ours that no user has.
gRPC's libraries speak xDS, but three of their habits stand in the way:

- Outlier detection counts every status but OK as a failure (gRFC A50). So a flood's refusals, or a revoked token, look like a frozen server.
- A caller gives up a silent xDS server only after 320 s, and tries another of its list only while it has no configuration (A71). Our xDS servers are the very dispatchers that may freeze.
- A bootstrap file carries no token of ours, and all the pods that mount one have the same node ID.

## Who ejects a gateway

| design | a gateway freezes | the xDS server freezes | one path is cut | every call is refused |
| --- | --- | --- | --- | --- |
| the server lists the gateways that answer its pings (reasoned) | quick | the whole fault | the whole fault | no harm |
| outlier detection, always on | under 0.7 s | under 0.7 s | under 0.7 s | sound gateways are ejected: one of two got 108 of 600 calls |
| both, with detection held off by constant heartbeats | 0.07 to 0.1 s | 0.48 to 0.68 s | **the whole fault** | no harm |
| **both, with heartbeats only while a gateway errs** | 0.08 to 0.25 s | 0.33 to 0.44 s | 0.43 to 0.65 s | no harm |

The times are from the fault to the sending of the last call that failed, with three dispatchers, deadlines of 100 ms and timeouts of 180 to 200 ms. In the last row grpc-go made 18 freezes, and grpcio's were 0.06 to 0.47 s.
The tests' freezes fall at about the same point of the caller's round. The bound is two rounds, 0.7 s.

A *heartbeat* is two cluster updates in one write: detection off, and then on. By A50 that ends every ejection, and starts the timer anew. Heartbeats 250 ms apart keep a timer of 350 ms from ever running out, so detection starts by itself when the server falls silent.

We first sent them always (the commit "Serve xDS and ORCA's trailer from every gateway"). That passed the freeze tests, and lost 413 queries beyond the first 0.4 s of a 2 s partition between the callers and one gateway, which the server still heard.
An ejection needs two failures in a row on one connection, and a gateway knows when it has given those. It now says so in its status for a second, and only then do its callers get quick heartbeats. Otherwise they get one every 10 s, which is their retry.
A heartbeat costs the server 20 µs of encoding and decoding. What it costs the caller was not measured.

What is left: the flag takes up to 0.15 s to reach a caller, so a very slow caller may eject for that long. And a cut path during a flood isn't left until the flood ends.

**Spares.** A caller may eject its whole subset, since a zone may have one gateway. An aggregate cluster then falls to spares that have no detection, and begin with others than the server itself.
At first they were of the caller's zone if it had any. An independent check then cut off a zone that had a grpcio caller's server and both of its gateways, and every call failed for the whole 18 s. Spares are now outside the server's zone. The price is that such a caller crosses zones, even if its own has a gateway left beyond its subset.

**The server is the last spare.** A test on real processes failed about once in 24 runs on a host that stalled: for 50 ms after one of two dispatchers was killed, the callers had nowhere to send their queries.
We first suspected the checker, and a stream that opened on a dying connection. The cause was the order of health. The survivor had stood by, so it was not ready until the dead cell's machines reached it. If it looked in that moment, it took itself for cut off, and listed only the silent gateway, as subset and as spares.
A server can't tell a dead peer from a cut link, but its caller can, since a dead gateway refuses the connection. Ranking a silent gateway last would keep callers at a server that really is cut off. So the order stays, and every list of spares ends with the server itself, at a priority of its own.
That also covers a caller whose subset and spares die together before the server has noticed. It costs one more entry in a response, and no connection until it is needed.

## Subsets

Hashing the node ID gives all pods of a deployment one subset. Random subsets of 3 among 11 gateways would leave 20 callers' load about 37% uneven, by the binomial formula.
So each server deals its own callers of a zone and a target evenly round a ring on which a gateway is as long as its weight. Each server's callers are level by themselves, and servers share no state.
A property test holds every gateway within 6% of its due, with at most three connections a caller and two more for each gateway.

With a cell in each of three zones, `bench --protocol grpc` gave a `cross_zone_share` of 0.029 at 900 queries a second. With one cell for all three it gave 1.4, and the Go client 1.5 to 1.6.

A dispatcher without machines weighs as the mean cell, because the rating counts its CPU for reading requests.

## Only go-control-plane's messages

Its server answers a request with one response, on goroutines of its own. A heartbeat is two responses, which a freeze must not part. Its snapshot cache is also keyed by node, which callers without a token choose.
So a session is a small state machine on the gateway's front, under the limits for strangers' calls.

## Two surprises in grpc-go 1.86

- It queues lists of names, and an acknowledgement can overtake one. We answered the older list, and the caller took the missing cluster for deleted, which failed one first call in six test runs. A response now has all three clusters of a target, and 1,500 new channels lost no call.
- It counts a gateway as ejected again when the calls that were open there time out, and takes only one off at its return. We guessed that it would soon eject nothing, and a test of five cuts disproved that: it ends up with room for one at a time.
  A lost zone may need two. New names for the localities make it build a new balancer, so they change every 10 minutes, and after the server's own pause. With a change every second, 14,350 of 14,350 queries were in time.

## ORCA

A trailer on every answer would cost a Go caller a decode for each call, whatever its policy, since importing xDS turns the parser on. So a connection gets one every 50 ms, encoded once for all, and kept out of HPACK's table.
Any other answer pays an atomic load and a comparison.

## What it costs

`bench peak --protocol grpc --scale 0.03 --dispatchers 3`, on four cores of a busy host, alternately, with constant heartbeats. The workers' code is the same, so they show the host's noise.

| cores | our balancer | xDS |
| --- | --- | --- |
| callers | 0.97, 1.00, 1.00 | 0.90, 1.06, 0.90 |
| dispatchers | 0.87, 0.92, 0.89 | 0.77, 0.93, 0.76 |
| workers | 0.32, 0.34, 0.33 | 0.27, 0.34, 0.29 |

Against the workers, callers take 1 to 10% more, and dispatchers the same. The binary grew from 52 to 74 MB, and a worker's own memory from 4.7 to 6.6 MB, because Envoy's messages register themselves at every start.
grpc-go's xDS can only be imported whole, and `bench` needs it in the same binary.

While a dispatcher steers any caller, it pings every other ten times a second.

A stream keeps its gateway, so `bench` holds eight and replaces each after 50 ms. Dealing them one query at a time took 0.57 writes a query at 15,000 a second. Dealing a millisecond at a time takes 0.12, and 12% less CPU.
