package wire

// Trial returns the rows of a batch that tests a machine. They are hollow, so they hold nothing of any caller's. A worker in
// front of a model server runs its trial batch of that many products in their place.
func Trial(products int) Rows { return Rows{Shopper: 1<<64 - 1, Count: products} }
