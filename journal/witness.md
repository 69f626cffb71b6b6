# The witness

## The problem

On 24 shared hosts the peak had 83 to 97% in time, and a report couldn't say how much of that was the hosts' own doing. The
agent's timer noted stalls, but it ran at ordinary priority beside thousands of workers, so the product could cause them. It saw
nothing of the network. The promises now let the client library end a query at a *witnessed* stall, so the evidence has to be
independent of the product.

## What was chosen

One process on each host, at real-time priority, sends a UDP ping every 4 ms to the next of the others in turn.

| choice | rival | why |
| --- | --- | --- |
| UDP | TCP | 140 hosts would need 10,000 connections, and a retransmission on one of them says nothing about the product's. The price: a product's connection that waits 200 ms for a retransmission is not witnessed |
| pings in turn | every pair at a fixed rate | the cost doesn't grow with the hosts |
| extra pings for the paths from dispatchers to clients and registrars | none | among 140 hosts a path's turn comes every 556 ms, and only these paths can excuse anything. The extra pings are left out of the shares |
| open-loop timing | timing from the send | a host that freezes for a second would show one slow round trip instead of 250 |
| an unshielded witness excuses nothing | trusting it | an overloaded host would excuse the outcomes that its own load caused |
| a core of its own only if the operator names one | taking one from the cluster | on 4 cores that is a quarter of the host |

## Its cost

Cores for each witness, on loopback, on a busy 32-core EPYC virtual machine where a wake-up is dear. A seventh of the hosts
were watched, by five sevenths. Repeats differed by up to a third.

| design | alone | 140 witnesses: mean | a watched one |
| --- | --- | --- | --- |
| a ping each 2 ms, with Go's read deadlines | 0.09 | | |
| waiting in `ppoll` instead | 0.06 | | |
| and a ping each 4 ms, with each watched path pinged every 32 ms | 0.05 | 0.13 | 0.30 |
| and at most 1,000 extra pings a second to one host (kept) | 0.05 | 0.07 | 0.11 |

The last step has a price: among 140 hosts a path is pinged every 140 ms, so a shorter stall of only that path can go unseen. The
run is then judged more strictly than it deserves. Stalls of a host are seen to within 4 ms at any size.

## What it can't see

A witness is one thread. If the hypervisor withholds another of the host's virtual cores, the dispatcher on it stalls unseen.

## Wrong guesses

A ping each 2 ms was expected to cost 3% of a core, and cost 9%, two thirds of it in the kernel.
