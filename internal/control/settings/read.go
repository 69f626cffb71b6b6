package settings

import (
	"strconv"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/reserve"
)

// Limits on a file. They are far above any real use, and keep sums from overflowing.
const (
	MaxBudget      = 1e9 // dollars an hour
	MaxQPS         = 1e9
	MaxItems       = 100_000 // in one list
	maxGapCV       = 100
	maxControllers = 9
	maxRevision    = 1e14 // room for a date and a time, such as 20301129090000
	maxDispatchers = 1000
)

// Read reads and checks a settings file. A scenario will do, and so will the name of a built-in one, such as "peak".
func Read(path string) (*Cluster, error) {
	f, err := input.File{}.Find(path, "scenarios")
	if err != nil {
		return nil, err
	}
	s := new(Cluster)
	if err := input.ReadYAML(f, s.ReadValue); err != nil {
		return nil, err
	}
	return s, nil
}

// ReadValue reads the settings from the top of a file. It lets the keys that a scenario adds pass unchecked.
func (s *Cluster) ReadValue(v input.Value) {
	v.Keys("name", "revision", "catalog", "budget_usd_per_hour", "demand_qps", "first_demand_qps", "floors", "in_time_target", "pool",
		"controllers", "dispatchers", "protocol", "classes", "gap_cv", "expected_delay", "tenants", "request_bytes", "client_zones", "insure_zone",
		"actual_catalog", "cloud", "seed", "clients", "shoppers", "top_k", "models", "pipelines", "load", "events")
	s.Name = v.Get("name").Name()
	s.Revision = uint64(v.Get("revision").Or("0").Int(0, maxRevision))
	s.Catalog = ReadCatalog(v.Get("catalog"))
	s.BuiltInCatalogs = isBuiltIn(s.Catalog)
	if target := v.Get("in_time_target"); target.Given() {
		s.InTime = target.Float(reserve.MinInTime, reserve.MaxInTime)
	}
	s.Controllers = v.Get("controllers").Or("3").Int(1, maxControllers)
	if n := v.Get("dispatchers"); n.Given() {
		s.Dispatchers = n.Int(1, maxDispatchers)
	}
	s.Workload = catalog.Workload{Classes: s.ReadClasses(v.Get("classes")), GapCV: v.Get("gap_cv").Or("1").Float(0, maxGapCV)}
	if v.Failed() {
		return
	}
	s.readTenants(v.Get("tenants"))
	s.readDelay(v.Get("expected_delay"))
	s.readRequestBytes(v.Get("request_bytes"))
	s.readProtocol(v.Get("protocol"))
	s.readBudget(v.Get("budget_usd_per_hour"))
	s.readDemand(v.Get("demand_qps"), v.Get("first_demand_qps"), v.Get("load"))
	s.readFloors(v.Get("floors"))
	s.readPool(v.Get("pool"))
	s.readZones(v.Get("client_zones"), v.Get("insure_zone"))
	s.readPipelines(v.Get("pipelines"), v.Get("models"))
	// A scenario gives a count of models, which the simulated cloud reads too.
	if models := v.Get("models"); models.IsList() || (models.Given() && (s.running || !models.Get("count").Given())) {
		s.readModels(models, v.Get("pipelines"))
	}
}

// readDemand reads a rate, "max" or "auto". Auto starts from first, or else from a scenario's first load point.
func (s *Cluster) readDemand(v, first, load input.Value) {
	const minQPS = 0.001 // 0 would ask for all that the budget buys
	text := v.Or("max").Text()
	s.AutoDemand = text == "auto"
	switch _, notNumber := strconv.ParseFloat(text, 64); {
	case notNumber != nil && !s.AutoDemand && text != "max":
		v.Failf("must be auto, max or a plain number, such as 1200, not %.40q", text)
	case !s.AutoDemand && first.Given():
		first.Failf("goes only with demand_qps: auto")
	case text == "max":
	case !s.AutoDemand:
		s.DemandQPS = v.Float(minQPS, MaxQPS)
	case first.Given():
		s.DemandQPS = first.Float(minQPS, MaxQPS)
	case !load.Given():
		v.Failf("auto needs first_demand_qps, the rate to rent for until the load is known")
	default:
		if points := load.List(1, MaxItems, "{at, qps} or {at, rated} points"); len(points) > 0 {
			if points[0].Get("rated").Or("0").Float(0, MaxQPS) > 0 {
				v.Failf("auto starts from the first load point, which must then give qps, not rated")
			}
			s.DemandQPS = max(points[0].Get("qps").Or("0").Float(0, MaxQPS), 1)
		}
	}
}

func (s *Cluster) readDelay(v input.Value) {
	if !v.Given() {
		return
	}
	v.Keys("path", "jitter")
	s.Workload.Delay = catalog.Delay{
		Path: v.Get("path").Or("0s").Duration(0, catalog.MaxDelay), Jitter: v.Get("jitter").Or("0s").Duration(0, catalog.MaxDelay),
	}
	if err := plan.CheckDelay(&s.Catalog, &s.Workload); err != nil {
		v.Failf("%w", err)
	}
}

// readRequestBytes replaces the catalog's figure, and checks that the largest query still fits the wire.
func (s *Cluster) readRequestBytes(v input.Value) {
	if !v.Given() {
		return
	}
	s.Catalog.Bytes.Request = catalog.ReadRequestBytes(v)
	for _, c := range s.Workload.Classes {
		largest := c.Sizes[len(c.Sizes)-1].Products
		if size := s.Catalog.QueryBytes(float64(largest)); size > wire.MaxRowBytes {
			v.Failf("with it, a query of %d products takes %.0f bytes, and the limit is %d", largest, size, wire.MaxRowBytes)
		}
	}
}

func (s *Cluster) readProtocol(v input.Value) {
	var p catalog.Protocol
	if err := p.UnmarshalText([]byte(v.Or(p.String()).Text())); err != nil {
		v.Failf("%w", err)
	}
	s.SetProtocol(p)
}

func (s *Cluster) readBudget(v input.Value) {
	s.Budget, s.Origin = catalog.FromUSD(v.Float(0, MaxBudget)), v.Place()
	if err := plan.CheckBudget(&s.Catalog, &s.Workload, s.Budget); err != nil && !s.running {
		v.Failf("%w", err)
	}
}

func (s *Cluster) readPool(v input.Value) {
	if !v.Given() {
		return
	}
	if s.DemandQPS > 0 {
		v.Failf("a fixed pool can't go with demand_qps; leave one of them out")
	}
	v.Keys(s.Catalog.TypeNames()...)
	s.Pool, s.Origin = plan.Pool{}, v.Place()
	for _, name := range s.Catalog.TypeNames() {
		if n := v.Get(name).Or("0").Int(0, catalog.MaxMachines); n > 0 {
			s.Pool[name] = n
		}
	}
	if err := plan.CheckPool(&s.Catalog, &s.Workload, s.Budget, s.Pool); err != nil && !s.running {
		v.Failf("%w", err)
	}
}

func (s *Cluster) readZones(shares, insure input.Value) {
	if shares.Given() {
		s.ClientZones = s.Catalog.ReadZoneShares(shares)
	}
	s.InsureZone = insure.Or("false").Bool()
	if err := plan.CheckZoneInsurance(&s.Catalog, s.DemandQPS); s.InsureZone && err != nil && !s.running {
		insure.Failf("%w", err)
	}
}
