# The full size on separate hosts, beside a control that holds

One host of 32 cores can't carry `peak` by gRPC, or much over 500,000 queries a second by the Go client, since the bench's own callers and workers fill it. The [last runs on 53 hosts](beside-the-control.md#the-full-size-on-53-hosts) had no control, since its 11 HAProxies were overloaded. That leaves three questions, which only more machines can answer.

1. At 300,000 a second, are the Go client and unary gRPC within 2 points of a control that has enough HAProxies?
2. What does the loss of a dispatcher's host cost at that load?
3. What ends first on the way to a million?

The smallest cluster for that has 52 hosts. An HAProxy carried about 20,000 calls a second through these tunnels, so the control needs 16 hosts for them. gRPC's callers need 14, the workers 18, and the control plane 4.
