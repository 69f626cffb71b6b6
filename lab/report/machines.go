package report

import (
	"math"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/lab/machine"
	"larkspur/lab/record"
)

// Machines says how the time of the steady, or of the burstable, simulated machines was spent.
type Machines struct {
	Kind string `json:"kind"`
	// BillShare is their part of the pool's bill. ComputingShare is the part of their own that paid for slots with a batch in them.
	BillShare      float64 `json:"bill_share"`
	ComputingShare float64 `json:"computing_share"`
	BatchesPerS    float64 `json:"batches_per_s"`
	BatchMS        float64 `json:"batch_ms"`
	BatchProducts  float64 `json:"batch_products"`
}

// CountMachines sets the Bench's Machines, from what they computed in an average second.
func (r *Result) CountMachines(rate machine.Use, types *catalog.Catalog, ledger []record.Rental) {
	count := func(kind string, burstable bool, b machine.Batches) {
		own := slices.DeleteFunc(slices.Clone(ledger), func(rental record.Rental) bool {
			name, _ := catalog.Untagged(rental.Type)
			t := types.Type(name)
			return t == nil || (t.Burst != nil) != burstable
		})
		if billed, _ := record.NewSpend(own).Between(0, r.end); billed > 0 && b.Count > 0 {
			r.Machines = append(r.Machines, Machines{
				Kind: kind, BillShare: Thousandths(billed / r.USDBilled), ComputingShare: Thousandths(b.USD * r.Seconds / billed),
				BatchesPerS: math.Round(b.Count), BatchMS: Thousandths(1000 * b.Seconds / b.Count), BatchProducts: math.Round(b.Products / b.Count),
			})
		}
	}
	count("steady", false, rate.Steady)
	count("burstable", true, rate.Burstable)
}

func (r *Result) machineTable() [][]string {
	rows := [][]string{{"machines", "of the bill", "computing", "batches a second", "mean batch"}}
	if r.Bench != nil {
		for _, m := range r.Machines {
			rows = append(rows, []string{
				m.Kind, format("%.1f%%", 100*m.BillShare), format("%.1f%%", 100*m.ComputingShare), format("%.0f", m.BatchesPerS),
				format("%.1f ms, %.0f products", m.BatchMS, m.BatchProducts),
			})
		}
	}
	return rows
}
