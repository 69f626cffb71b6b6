// Package blame decides whose fault it is when a model fails: the query's, the machine's, or the model version's.
//
//   - A [Trial] decides whether a query that machines have rejected is invalid, or whether they may all be sick.
//   - A [Record] is one machine's credibility for one version, and a [Specimen] the rows that it is tested with.
//   - A [Debut] decides whether a version is safe for the servers that it shares with others.
//   - [Sightings] remember the machines that a version may still have, out of reach.
//   - [Memory] is what one cell knows of all that, and passes on to the other cells.
//
// Package retry has the rules that come before a trial: when a failed query is tried again, and when it is taken for fatal.
// Neither package can reach a cell's queries or machines. The cell tells them what has happened, and sends the batches that they ask for.
package blame
