// Package predlog samples queries and their responses for the prediction log, and holds them until a writer takes them.
// Package logfile is that writer.
//
// Its invariant is that no query waits for the writer. The two meet only at a list, under a lock that is held for an append or a swap.
// A query that doesn't fit in the log's memory is dropped and counted.
//
// The protocol that a query came by opens an [Entry] as it arrives, since a cell lets go of the rows once they are sent. It adds the
// response as it writes that, since until then a prediction can still become a refusal. A query that one dispatcher passes to another
// is logged by the first, and only responses are logged, so an ID has one entry at most in the whole cluster.
//
// A query is sampled by the hash of its ID. So no random number is drawn, and a caller can tell which of its queries are in the log.
package predlog
