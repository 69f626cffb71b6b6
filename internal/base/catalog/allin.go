package catalog

// coreUSD is in dollars an hour: a core of a general-purpose cloud machine, on demand.
const coreUSD = 0.0425

// AllIn is all that a cluster costs, in dollars an hour. The budget covers only the rented machines.
type AllIn struct {
	MachinesUSD float64 `json:"machines_usd_per_hour"`
	// OwnUSD is the part of that which is for the operator's own machines, at the catalog's prices.
	OwnUSD float64 `json:"own_machines_usd_per_hour,omitempty"`
	// Cores counts those that are planned for dispatchers, registrars and controllers.
	Cores    float64 `json:"cores"`
	CoresUSD float64 `json:"cores_usd_per_hour"`
	// TrafficUSD is for the bytes that cross between zones.
	TrafficUSD float64 `json:"traffic_usd_per_hour"`
	TotalUSD   float64 `json:"usd_per_hour"`
	// PerBillionUSD is the total for each billion answers in time. It is 0 if there are none.
	PerBillionUSD float64 `json:"usd_per_billion,omitempty"`
}

// NewAllIn adds up what a cluster costs while it gives so many answers a second in time.
func NewAllIn(machinesUSD, cores, trafficUSD, answersQPS float64) AllIn {
	a := AllIn{MachinesUSD: machinesUSD, Cores: cores, CoresUSD: cores * coreUSD, TrafficUSD: trafficUSD}
	a.TotalUSD = a.MachinesUSD + a.CoresUSD + a.TrafficUSD
	if answersQPS > 0 {
		a.PerBillionUSD = a.TotalUSD / (answersQPS * 3600) * 1e9
	}
	return a
}

// Gigabyte is the unit in which clouds bill traffic.
const Gigabyte = 1 << 30

// TrafficUSD returns what so many bytes between zones cost, at a price for each Gigabyte.
func TrafficUSD(bytes float64, price Money) float64 { return price.USD() * bytes / Gigabyte }
