package turns

// A loop shares its large reads and writes with helpers on the process's other cores.
const (
	// BytesPerHelper is how much work must wait for each helper that is woken. It takes about 150 µs. A wake-up takes about 20
	// of CPU, and the helper starts about 80 later.
	BytesPerHelper = 384 << 10
	// LeastChore is the fewest bytes that are worth handing over. Fewer are read or written at once, while they are in the cache.
	LeastChore = 16 << 10
)
