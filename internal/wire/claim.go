package wire

import (
	"time"

	"larkspur/internal/node"
)

// Claim asks a dispatcher to win an ID for a query whose own dispatcher may be lost, so that the client may end it.
type Claim struct {
	Key  uint64
	Copy uint32
	By   time.Duration // on the client's clock; the dispatcher keeps trying until then
	// Mark says that the client has ended the query already, so the ID is used whoever else has claimed it.
	Mark bool
}

// Send writes the claim.
func (m *Claim) Send(c node.Conn) {
	b := c.Reserve(KindClaim, 21, 0)
	le.PutUint64(b, m.Key)
	le.PutUint32(b[8:], m.Copy)
	putTime(b[12:], m.By)
	b[20] = flag(m.Mark)
}

// Parse reads a claim.
func (m *Claim) Parse(b []byte) error {
	if len(b) != 21 {
		return ErrMalformed
	}
	*m = Claim{le.Uint64(b), le.Uint32(b[8:]), getTime(b[12:]), b[20] != 0}
	return nil
}

// Verdict says who has the ID of a Claim. A dispatcher that learns nothing sends none.
type Verdict struct {
	Copy   uint32
	Holder Holder
}

// Holder is who has an ID.
type Holder uint8

// The holders.
const (
	ThisCopy Holder = iota
	AnotherCopy
	MaybeAnotherCopy // there is one, and too few registrars agree to say whether it won
)

// Send writes the verdict.
func (v *Verdict) Send(c node.Conn) {
	b := c.Reserve(KindVerdict, 5, 0)
	le.PutUint32(b, v.Copy)
	b[4] = byte(v.Holder)
}

// Parse reads a verdict.
func (v *Verdict) Parse(b []byte) error {
	if len(b) != 5 || Holder(b[4]) > MaybeAnotherCopy {
		return ErrMalformed
	}
	*v = Verdict{le.Uint32(b), Holder(b[4])}
	return nil
}
