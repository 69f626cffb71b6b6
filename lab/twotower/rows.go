package twotower

import (
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
)

// Append appends each row's score as a little-endian float32. Hollow rows have no scores.
func Append(scores []byte, rows *wire.Rows) []byte { return AppendAs(Model, scores, rows) }

// AppendAs is Append for any simulated model version.
func AppendAs(m wire.Model, scores []byte, rows *wire.Rows) []byte {
	if rows.Format.IDBytes == 0 || rows.Count == 0 {
		return scores
	}
	in := Input{
		Shopper: rows.Shopper, RequestBytes: tensor.RequestBytes(rows), Count: rows.Count,
		Products: Packed(rows.IDs, rows.Count), Features: Packed(rows.Features, rows.Count),
	}
	return in.AppendScores(m, scores)
}
