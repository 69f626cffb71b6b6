// Package ingress owns every query that reaches a dispatcher's process, by any protocol: its ID, its deadline and its outcome.
// It asks a cell to score the query's rows by a time. The cell knows nothing of IDs or registrars.
//
// Its invariant is that a response (a prediction, a refusal or a model error) leaves only while the query's ID is held. That is
// checked in the turn that writes the response, and not when the scores come. A process that was paused between the two would
// otherwise answer an ID that another attempt has won since. docs/ids.md has the rules that follow from it.
//
// A process has one [Stage], which has its one connection to each registrar. The stage joins two sides:
//
//	Caller (a protocol)                 Stage                  Call (a cell)
//	reads the query           ──►  Admit: three gates   ──►  Start, Defer or Refuse
//	                               reserves the ID
//	Respond: writes the       ◄──  End, once the ID     ◄──  has scores, or a reason
//	outcome, then Release          is won too                why it has none
//
// There are two kinds of [Caller]. [Conn] serves the node protocol, which Go clients, proxies and other dispatchers speak. Package
// gateway serves REST and gRPC.
//
// # Who holds the ID
//
//   - Usually this stage does, from [Stage.Admit] until [Query.Release].
//   - A query that another dispatcher passes on stays that dispatcher's, so it comes with no ID to win. So does one whose ID was
//     generated for it, since no other attempt can exist.
//   - A Go client or proxy whose dispatcher has gone silent must end the query itself, which is a response. It first wins the ID
//     through another dispatcher's stage (clientheld.go, and doubt.go in package route).
//
// # More than one call
//
// The stage sees one [Call] for each query, and never looks inside it. A call may therefore stand for several, such as two stages
// of ranking or a fallback, or choose among several cells. It calls [Query.End] once, and the ID covers all of its work.
package ingress
