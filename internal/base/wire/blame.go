package wire

// The text of a Result that has no scores may begin with one of these. Like LostDuring, they are not values of BatchEnd.
const (
	// FailedAlone marks a Failed batch of one part on a server that is well, so it doesn't count against the machine. The
	// server's answer is no verdict on the query either: it may have been busy.
	FailedAlone = "the model failed on it alone"
	// NotAsSent marks a Rejected batch of one part that the model didn't get in one call and in its own shape.
	NotAsSent = "divided by row"
)

// Trial returns the rows of a batch that tests a machine. They are hollow, so they hold nothing of any caller's. A worker in
// front of a model server runs its trial batch of that many products in their place.
func Trial(products int) Rows { return Rows{Shopper: 1<<64 - 1, Count: products} }

// Unsplit is set in the ID of a real model's batch in which every part is a whole query. Older workers only echo it.
const Unsplit uint64 = 1 << 63

// SecondOpinion is set likewise in a batch of one query that another server has rejected, so one failure will do.
const SecondOpinion uint64 = 1 << 62

// These may follow LostDuring, where the server may well not have crashed.
const (
	// LostBusy is a server that has stopped answering, and may only be busy with the batch.
	LostBusy = LostDuring + ", or is busy with it"
	// LostRefusing is one that says 503. It may be draining, or a proxy may be saying that for it.
	LostRefusing = LostDuring + ", or turned it away"
)
