package wire

// Strike is what a model server in one cell has done with a query that the cell passes on to another.
type Strike uint8

// The strikes.
const (
	NoStrike             Strike = iota
	StrikeCrashed               // the server, or its worker, went down while it ran the query
	StrikeRejected              // it ended the query, sent alone, as Rejected
	StrikeErred                 // it ended the query, sent alone, as Erred
	StrikeRejectedTwice         // as StrikeRejected, in the second cell that has tried the query
	StrikeRejectedBySome        // as StrikeRejected, in a cell that has another machine which it couldn't ask
)
