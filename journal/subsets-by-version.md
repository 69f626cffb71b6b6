# Subsets for every model version

**Problem.** A second awake version turned subsets and leveling off, since a subset might lack a version. Every client then connected to every dispatcher, and each ping's answer listed every version, at 24 bytes each. With 300 versions that is 7 KB, ten times a second on each connection.
Each router also kept an entry for every pair of a version and a dispatcher, and went over them all whenever any weight moved.

## What stands

| part | rule |
| --- | --- |
| members | Each version picks members among the cells that its layout in the membership names, its own zone's first. The router's members are the union, and all versions rank by one hash, so they share connections. A version's members are let go 30 s after its last query |
| the first query | It goes to any member that offers to pass it on, while the version's own cells are dialled. So nothing waits for a handshake, and no shopper is given another version meanwhile |
| shares | A dispatcher names only the versions that it holds and those that it can't reach. One entry covers the rest |
| changes | A ping's answer has only the entries that have changed: any weight that has moved by 2%, and the four demands that have drifted most in each 100 ms (package `bulletin`) |
| work | A version's spreader is only marked as stale by news, and is worked out when a query needs it |
| leveling | A cell reports the work of each version that has over 8 cells. One with fewer needs none, since every router uses them all |

With 69 dispatchers in three zones, and 300 versions of three cells each, in virtual time:

| client | connections | before | bytes in a ping's answer | before, by arithmetic |
| --- | --- | --- | --- | --- |
| of one model | 8 | 69 | 129 | 7,300 |
| of all 300 | 23, which is its zone | 69 | 127 | 7,300 |

With two versions in 30 cells and 600 small clients, the cells got 0.77 to 1.35 of their shares without leveling by version, and within 1.5% with it.

## Options that I didn't build

- **Closing the relays.** An open relay is what lets a dispatcher offer to pass on any version, and tell clients every model's signature. It costs one connection to each peer, beside the gateway's, and hundreds of workers.
- **A fixed subset, with the rest relayed.** A client of many models would have 8 connections, but most of its bytes would pass through two dispatchers.
- **Sending the whole list when anything changes.** Demands change in every review, so that is the whole list every time.

## A bug that this found

The frames for routes and shares had the same numbers as the uplink's snapshot and acknowledgement. A dispatcher that lacks a leader dials its peers as a client does, and took a peer's shares for word that the peer had a leader. With one version no shares had been sent, so no test had seen it.
Once every connection began with a list of shares, `TestDispatchersThatLoseTheLeaderTogetherSendTheirMachinesToOneThatHasIt` failed. The frames have other numbers now.

## A slower wheel

The new fields made a link 904 bytes, which Go allocates in blocks of 1,024. Choosing among 740 cells then took 300 ns a query instead of 110, most likely since every member's fields fell in the same few cache sets. With each outlet allocated apart from its link, it takes 112 ns.

## What still grows with the versions

The routes, the membership's layouts and the list of served models each go whole to every client when they change. A router parses the first two once, though every member sends them.
