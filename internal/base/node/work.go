package node

// Work is a kind of work whose CPU time a simulator can't infer from frames and turns. A role reports each piece to its loop. A
// real loop ignores the report, because the time has really passed. A virtual loop moves its clock on by what the work costs.
type Work uint8

// The kinds of work on a stock client's connection. Each is reported with the number of bytes that it handled, or with 0.
const (
	StreamRead    Work = iota // one read of a socket
	StreamWrite               // one write to a socket
	Accept                    // accepting a connection, and closing it later
	HTTP1Request              // parsing a request's head, and writing a short reply: all that a refusal costs
	HTTP2Request              // the same by HTTP/2, or for one message of a gRPC stream
	Decode                    // turning a request's body into a query
	DecodeText                // the extra work for the part of that body that isn't raw tensors, such as JSON
	Answer                    // encoding a prediction
	CallerRequest             // a client library's work for one call and its answer
	Works                     // the number of kinds
)
