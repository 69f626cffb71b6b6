package cost

// Loop is a kind of event loop.
type Loop string

// The kinds of loop.
const (
	Dispatcher Loop = "dispatcher" // its main loop
	Gateway    Loop = "gateway"    // a front, which reads and answers calls by REST or gRPC
	Registrar  Loop = "registrar"
	Worker     Loop = "worker" // with a simulated model
	Client     Loop = "client" // a load generator that uses the Go client
	Caller     Loop = "caller" // one that uses a stock library
)
