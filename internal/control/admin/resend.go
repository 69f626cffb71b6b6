package admin

import (
	"crypto/sha256"
	"fmt"
)

// A client that gets no answer to a change sends it again, with the same base version, so that neither attempt can undo a
// later change. If the first attempt was saved after all, the second would be refused as a conflict with it, and the
// operator wouldn't know what had happened. resentHeader marks the second, so that the leader can tell that case.
const resentHeader = "Larkspur-Resent"

// id names a change by all that it holds, its base version included, so that callers need not make one up.
func (c Change) id() string { return fmt.Sprintf("%.12x", sha256.Sum256(value(c).Value)) }
