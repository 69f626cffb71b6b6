package catalog

import (
	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
)

// featureBytes is the size of one feature, in FP32.
const featureBytes = 4

// Bytes says how much a model's queries and their answers carry. A ranking query's product IDs and scores aren't counted,
// since every plan allows for those.
type Bytes struct {
	// Row is what each row carries. A catalog that leaves it out has rows of its features alone: see Catalog.RowBytes.
	Row int `json:"row,omitempty"`
	// Request is what each query carries once, beside its rows, such as the shopper's history.
	Request int `json:"request,omitempty"`
}

// ReadRequestBytes reads the key request_bytes, of a catalog or a scenario.
func ReadRequestBytes(v input.Value) int {
	return v.Or("0").Int(0, wire.MaxRowBytes+wire.MaxAnswerBytes)
}

func readBytes(catalog input.Value) Bytes {
	return Bytes{
		Row:     catalog.Get("row_bytes").Or("0").Int(0, wire.MaxRowBytes+wire.MaxAnswerBytes),
		Request: ReadRequestBytes(catalog.Get("request_bytes")),
	}
}

// RowBytes returns what each row carries, which is no less than its features.
func (c *Catalog) RowBytes() int { return max(c.Bytes.Row, featureBytes*c.Features) }

// QueryBytes returns what a query with that many rows carries.
func (c *Catalog) QueryBytes(rows float64) float64 {
	return float64(c.Bytes.Request) + rows*float64(c.RowBytes())
}

// Gbits is a network's speed, in gigabits a second.
type Gbits float64

// BytesPerSecond converts it.
func (g Gbits) BytesPerSecond() float64 { return float64(g) * 1e9 / 8 }

func readGbits(v input.Value) Gbits {
	if !v.Given() {
		return 0
	}
	return Gbits(v.Float(0.001, 100_000))
}
