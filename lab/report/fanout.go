package report

import "larkspur/lab/check"

// smallClient is the share of a cell's load under which a client must keep to the smallest subset.
const smallClient = 0.1

// FanOut says how many dispatchers each client sent queries to, over the whole run.
type FanOut struct {
	// Cells counts the dispatchers that got any query. BusiestCell is the most products that one got, over their mean.
	Cells       int     `json:"cells"`
	BusiestCell float64 `json:"busiest_cell"`
	Mean        float64 `json:"mean"`
	Max         int     `json:"max"`
	// A small client sent under a tenth of the products that the mean cell got.
	SmallClients int `json:"small_clients"`
	MaxOfSmall   int `json:"max_of_small_clients"`
}

// fanOut returns nil if no query reached a dispatcher.
func fanOut(traffic check.Traffic) *FanOut {
	used, sent := map[int]int{}, map[int]uint64{} // by client
	var total, busiest uint64
	for _, byClient := range traffic {
		var cell uint64
		for client, products := range byClient {
			if products > 0 {
				used[client]++
				sent[client] += products
				cell += products
			}
		}
		total, busiest = total+cell, max(busiest, cell)
	}
	if total == 0 {
		return nil
	}
	meanCell, pairs := float64(total)/float64(len(traffic)), 0
	f := &FanOut{Cells: len(traffic), BusiestCell: float64(busiest) / meanCell}
	for client, n := range used {
		pairs, f.Max = pairs+n, max(f.Max, n)
		if float64(sent[client]) < smallClient*meanCell {
			f.SmallClients, f.MaxOfSmall = f.SmallClients+1, max(f.MaxOfSmall, n)
		}
	}
	f.Mean = float64(pairs) / float64(len(used))
	return f
}
