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
}

// Send writes the claim.
func (m *Claim) Send(c node.Conn) {
	b := c.Reserve(KindClaim, 20, 0)
	le.PutUint64(b, m.Key)
	le.PutUint32(b[8:], m.Copy)
	putTime(b[12:], m.By)
}

// Parse reads a claim.
func (m *Claim) Parse(b []byte) error {
	if len(b) != 20 {
		return ErrMalformed
	}
	*m = Claim{le.Uint64(b), le.Uint32(b[8:]), getTime(b[12:])}
	return nil
}

// Verdict says who has the ID of a Claim. A dispatcher that can't tell sends none.
type Verdict struct {
	Copy uint32
	Won  bool // by that copy; otherwise by another
}

// Send writes the verdict.
func (v *Verdict) Send(c node.Conn) {
	b := c.Reserve(KindVerdict, 5, 0)
	le.PutUint32(b, v.Copy)
	b[4] = flag(v.Won)
}

// Parse reads a verdict.
func (v *Verdict) Parse(b []byte) error {
	if len(b) != 5 {
		return ErrMalformed
	}
	*v = Verdict{le.Uint32(b), b[4] != 0}
	return nil
}
