package twotower

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Append appends each row's score as a little-endian float32. Hollow rows have no scores.
func Append(scores []byte, rows *wire.Rows) []byte { return AppendAs(Model, scores, rows) }

// Filler is the ID of every product in a query that a simulated stock caller sends only for its size. Nobody checks its scores, so
// they are zeros, which saves a simulation the time to compute them.
const Filler = 0xffff_fffe

// AppendAs is Append for any simulated model version.
func AppendAs(m wire.Model, scores []byte, rows *wire.Rows) []byte {
	if rows.Format.IDBytes == 0 || rows.Count == 0 {
		return scores
	}
	if rows.Count > 1 && rows.Product(0) == Filler && rows.Product(1) == Filler {
		return append(scores, make([]byte, rows.Count*m.Scores.Bytes())...)
	}
	in := Input{
		Shopper: rows.Shopper, RequestBytes: tensor.RequestBytes(rows), Count: rows.Count,
		Products: Packed(rows.IDs, rows.Count), Features: Packed(rows.Features, rows.Count),
	}
	return in.AppendScores(m, scores)
}
