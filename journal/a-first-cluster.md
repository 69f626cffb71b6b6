# A first cluster

*Model-written.*

## The problem

On EC2 a listing may lack a launch for 5 minutes, so an empty listing doesn't show that a new cluster is alone. A cluster under a tag with `{id}` rented at once all the same.
It inferred that it was alone from a *claim*: every cluster of one pattern sent its first launch from an empty pool under one shared client token, and EC2 refuses a second request under a token.

[Two histories](bounds-of-money.md#a-founding-under-id) beat that: a lost cluster of an earlier release, and a token that EC2 forgets. In both, the bill was twice the budget until the listing caught up.

## Options

| option | verdict |
| --- | --- |
| Keep the claim | It rests on how long EC2 keeps a token, which isn't documented. It also gave requests a second path, through the ledger, the leader and the provider |
| Always wait | Safe, and 5 minutes of nothing at each first start |
| **Wait, unless the operator says `--first-cluster`** | Built. The operator knows what no listing can. It holds for any tag and any cloud, so `{id}` is now only a way to name things |
| Save that word in version 1 | Not built. A leader without the flag simply waits, which is safe, and nothing is stored |
| Allow it with `--new-cluster-until` | Refused. That flag stays in place, so it would repeat the word at a second founding within its hour, which is just the case that overspends |

The word counts only in the founding's own epoch, before anything has been rented. One whole listing is still read first, and another cluster's machine in it cancels the word.

## What it cost, and what went

A first start without the flag rents 5 minutes later on EC2. Pods, whose lag is 6 s, and the simulated cloud waited already.

The claim's code is gone, and a launch into an empty pool no longer goes alone. A claim that an earlier build saved is still repeated under its token, and its log still replays.
