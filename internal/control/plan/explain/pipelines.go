package explain

import (
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/chart"
	"larkspur/internal/control/plan"
)

// Pipelines sums up a cluster that has pipelines. Its rates are of the pipelines' queries, and its prices are of all its pools.
type Pipelines struct {
	Scenario      string    `json:"scenario"`
	Policy        string    `json:"policy"`
	Pool          plan.Pool `json:"pool"`
	USDPerHour    float64   `json:"usd_per_hour"`
	BudgetUSD     float64   `json:"budget_usd_per_hour"`
	RatedQPS      float64   `json:"rated_qps"`
	USDPerBillion float64   `json:"usd_per_billion"`
	Short         bool      `json:"short,omitempty"`
	plan.Layout
	DispatcherCores float64       `json:"cores_per_dispatcher"`
	AllIn           catalog.AllIn `json:"all_in"`
	// RegistrarBytes and RegistrarNeeds are as in a Summary.
	RegistrarNeeds string     `json:"-"`
	RegistrarBytes int64      `json:"registrar_memory_bytes"`
	Pipelines      []Pipeline `json:"pipelines"`
	// Pools has one for each model version, which is its Scenario, or one for all.
	Pools []*Summary `json:"pools"`
}

// Pipeline is one of Pipelines.
type Pipeline struct {
	Name      string  `json:"name"`
	DemandQPS float64 `json:"demand_qps"`
	RatedQPS  float64 `json:"rated_qps"`
	Stages    []Stage `json:"stages"`
}

// Stage is one of a Pipeline's. Best is 0 if it scores the whole list, and Share is its part of the deadline.
type Stage struct {
	Model string  `json:"model"`
	Best  int     `json:"best,omitempty"`
	Share float64 `json:"share"`
}

// NewPipelines takes all the pools as one plan, and the request whose cores each of its dispatchers has.
func NewPipelines(name string, r plan.Request, whole plan.Plan, q Quorums, pipelines []Pipeline, pools []*Summary) *Pipelines {
	cores, served := plan.CoresFor(r, whole), 0.0
	for _, p := range pipelines {
		served += min(p.DemandQPS, p.RatedQPS)
	}
	return &Pipelines{
		Scenario: name, Policy: whole.Policy, Pool: whole.Pool, USDPerHour: whole.Price.USD(), BudgetUSD: r.Budget.USD(), RatedQPS: whole.RatedQPS,
		USDPerBillion: catalog.NewAllIn(whole.Price.USD(), 0, whole.Traffic.USD(), served).PerBillionUSD, Short: whole.Short,
		Layout: whole.Layout, DispatcherCores: cores.Dispatcher, Pipelines: pipelines, Pools: pools,
		AllIn: catalog.NewAllIn(whole.Price.USD(), cores.Total(whole.Dispatchers, q.Registrars+q.Controllers), whole.Traffic.USD(), served),
	}
}

// Page describes the pipelines, and the pools that they need.
func (s *Pipelines) Page() *chart.Page {
	stages := chart.Section{Title: "Pipelines", Table: [][]string{{"pipeline", "demand", "rated queries/s", "stage", "scores", "share of the time"}}}
	for _, p := range s.Pipelines {
		head := []string{p.Name, format("%.0f", p.DemandQPS), format("%.0f", p.RatedQPS)}
		for _, stage := range p.Stages {
			rows := "the list"
			if stage.Best > 0 {
				rows = format("the best %d", stage.Best)
			}
			stages.Table, head = append(stages.Table, append(head, stage.Model, rows, format("%.0f%%", 100*stage.Share))), make([]string, len(head))
		}
	}
	pools := chart.Section{Title: "Pools", Table: [][]string{{"model", "machines", "$/hour", "calls/s", "mean size", "due in", "rated calls/s", "of the limit"}}}
	for _, p := range s.Pools {
		pools.Table = append(pools.Table, []string{
			p.Scenario, p.Pool.Describe(p.request.Catalog), dollars(p.USDPerHour), format("%.0f", p.DemandQPS), format("%.1f", p.MeanSize),
			p.request.Workload.ShortestDeadline().String(), format("%.0f", p.RatedQPS), format("%.1f%%", 100*p.RatedQPS/p.LimitQPS),
		})
	}
	pools.Text = []string{
		"Each model is rented for what the pipelines send it, and for its own demand. A pipeline is rated for what its weakest stage holds.",
		fmt.Sprintf("Remembering the IDs takes %s.", s.RegistrarNeeds),
	}
	if s.Short {
		pools.Text = append(pools.Text, "The budget and quotas don't reach the demands.")
	}
	return &chart.Page{
		Title:    format("%s: %d machines", s.Scenario, s.Pool.Machines()),
		Subtitle: format("The cheapest pools for the demands, under %s, from profiles alone", s.Policy),
		Figures: []chart.Figure{
			{Value: dollars(s.USDPerHour), Label: "an hour, of a budget of " + dollars(s.BudgetUSD)},
			{Value: format("%.0f", s.RatedQPS), Label: "queries a second rated, for all the pipelines"},
			{Value: format("$%.0f", s.USDPerBillion), Label: "a billion of their answers"},
			{Value: format("%d", s.Dispatchers), Label: format("dispatchers, with %g cores in all", float64(s.Dispatchers)*s.DispatcherCores)},
			{Value: format("$%.0f", s.AllIn.PerBillionUSD), Label: "a billion answers, all in"},
		},
		Sections: []chart.Section{stages, pools},
	}
}
