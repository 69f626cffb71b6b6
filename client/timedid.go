package client

import "larkspur/internal/base/wire"

// NewID returns a Query.ID that carries its time. Such an ID never gets a second response, however late a retry comes and whatever the cluster
// has lost. Make it just before the first attempt: a minute later every attempt is ErrUnavailable. This host's clock must be no more than 3 s ahead
// of the cluster's.
func NewID() string { return wire.NewTimedID() }
