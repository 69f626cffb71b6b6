package dispatch

// HeldBytes is the memory of the open queries' rows and answers, and the part of it that counts against their parties.
func (d *Dispatcher) HeldBytes() (all, byParties int) {
	for _, c := range d.clients {
		byParties += int(c.party.Bytes)
	}
	return d.queries.buffers.Bytes(), byParties
}
