package wire

// KindProxy is empty, and goes to a dispatcher before the first query. It says that the client passes its answers on to stock clients.
const KindProxy byte = 42
