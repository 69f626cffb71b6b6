package provider

// Marker is a Provider that can put Sign's mark on instances that go on running. Listings then show it, as they do a release's.
//
// A change of the controllers marks the pool. Controllers that return with disks from before it find there a version that they
// lack, and so rent nothing. Without a Marker they find one only if something has been launched or released since.
type Marker interface {
	// Mark succeeds once each of those instances has the mark, or has ended.
	Mark(ids []string, done func(error))
}

// Mark implements Marker.
func (c *Client) Mark(ids []string, done func(error)) {
	c.call(KindMark, Call{IDs: ids, Mark: c.mark}, func(_ Reply, err error) { done(err) })
}
