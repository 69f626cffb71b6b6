// Package route is the core of every client: it spreads queries over the dispatchers, and ends each one exactly once.
// The Go client, the proxy and each gateway all have a Router.
//
// Its invariant is that Options.Done is called once for each Send, and that the router passes on or makes a response
// only while the query's ID is held for it. Whatever it can't be sure of ends unavailable, which is no response, and so
// leaves the caller free to try again.
//
// # Where a query goes
//
// A query goes to the cells that hold its model version (versions.go), those of the router's own zone first, by weight.
// A spreader (spread.go) makes that choice for one version. It picks the dispatchers to connect to (subset.go), decides
// what leaves the zone (spill.go), keeps a gateway's share at home (home.go), and deals out the rest (wheel.go,
// level.go).
//
// # How it ends
//
//  1. Usually its dispatcher replies, and that is its result.
//  2. If that dispatcher stalls before it has won the ID, a second attempt may go to another (stall.go, move.go). The
//     registrars let only one of the two respond.
//  3. If neither a reply nor word of a win comes in time, the query is in doubt, and the router reserves the ID through
//     another dispatcher (doubt.go).
//  4. At wire.GiveUpAfter the router closes the connection, so that no reply can follow, and ends the query itself.
//     That is as deadline-exceeded if it has the ID, as a duplicate if another attempt has, and otherwise as
//     unavailable.
//
// Closing a connection ends the other queries on it too, so queries with very different deadlines don't share one
// (side.go).
//
// Most times here are on the Env's clock. A stamp is such a time plus whatever the host is known to have slept
// (node.Sleep). Whatever bears on an ID goes by stamps, since the registrars' clocks ran on meanwhile.
package route
