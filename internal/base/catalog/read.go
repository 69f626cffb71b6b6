package catalog

import (
	"math"
	"slices"
	"time"

	"larkspur/internal/base/input"
	"larkspur/internal/base/wire"
)

// Limits on a catalog. They bound what a file can make the planner and the controllers hold.
const (
	MaxTypes    = 16
	MaxPools    = 48 // types, once each has been counted for each of its zones
	MaxMachines = 1_000_000
	maxZones    = 16 // of one type
	maxSlots    = 1024
	maxWords    = 100 // in a command
	maxPoints   = 1000
	maxBatch    = 1_000_000 // products
	MaxPriceUSD = 1e6       // dollars an hour, so that MaxMachines of them fit in Money
	// maxFileMiB is twice what MaxTypes curves of maxPoints take. Controllers parse catalogs that are sent to them.
	maxFileMiB = 1
	// maxInstanceTypes for one type is five times as many as AWS advises for a spot fleet.
	maxInstanceTypes = 50
)

// Read reads and checks a catalog file. A bare name, such as "larkspur", is a built-in catalog unless a file has it.
func Read(path string) (*Catalog, error) { return ReadNear(input.File{}, path) }

// ReadNear is Read for a path that is relative to another file.
func ReadNear(near input.File, path string) (*Catalog, error) {
	f, err := near.Find(path, "catalogs")
	if err != nil {
		return nil, err
	}
	return readFile(f)
}

// Parse is Read for a catalog's content. The name is for messages.
func Parse(name string, yaml []byte) (*Catalog, error) { return readFile(input.Bytes(name, yaml)) }

// Text returns the content of the catalog that Read would read, once it has passed the same checks.
func Text(path string) (string, error) {
	f, err := input.File{}.Find(path, "catalogs")
	if err != nil {
		return "", err
	}
	text, err := f.Text()
	if err == nil {
		_, err = Parse(f.String(), []byte(text))
	}
	return text, err
}

func readFile(f input.File) (*Catalog, error) {
	c := new(Catalog)
	if err := input.ReadYAML(f.AtMost(maxFileMiB), c.read); err != nil {
		return nil, err
	}
	return c, nil
}

// FromUSD returns the Money nearest to an amount in dollars an hour.
func FromUSD(usd float64) Money { return Money(math.Round(usd * float64(Dollar))) }

// ReadPrice reads one machine's dollars an hour.
func ReadPrice(v input.Value) Money { return FromUSD(v.Float(Money(1).USD(), MaxPriceUSD)) }

// ReadMemory reads the gigabytes that a machine has for models, or that a model takes.
func ReadMemory(v input.Value) float64 { return v.Float(0.001, 1e6) }

// TypeNames lists the types' names, in order.
func (c *Catalog) TypeNames() []string {
	names := make([]string, len(c.Types))
	for i := range c.Types {
		names[i] = c.Types[i].Name
	}
	return names
}

func (c *Catalog) read(v input.Value) {
	v.Keys("name", "model", "version", "types", "features", "row_bytes", "request_bytes", "real", "usd_per_gb_between_zones",
		"dispatcher_network_gbit_s")
	c.Name = v.Get("name").Name()
	c.readFirst(v)
	c.Features = v.Get("features").Or("0").Int(0, wire.MaxFeatures)
	c.Bytes = readBytes(v)
	c.DispatcherNetwork = readGbits(v.Get("dispatcher_network_gbit_s"))
	c.Real = v.Get("real").Or("false").Bool()
	families := map[string]bool{} // a type whose zones differ, as in price, is listed once for each
	for _, item := range v.Get("types").List(1, MaxPools, "types") {
		for _, t := range inZones(readType(item), item.Get("zones")) {
			if c.Type(t.Name) != nil {
				item.Get("name").Failf("another type is already named %q", t.Name)
			}
			c.Types, families[t.Family()] = append(c.Types, t), true
		}
	}
	// Machines of the other types would make scores up until the first server had loaded its model.
	c.Real = c.Real || slices.ContainsFunc(c.Types, func(t Type) bool { return t.HasServer() })
	if len(families) > MaxTypes {
		v.Get("types").Failf("has %d types, and needs 1 to %d", len(families), MaxTypes)
	}
	if len(c.Types) > MaxPools {
		v.Get("types").Failf("counted once for each of their zones, there may be %d types, and there are %d", MaxPools, len(c.Types))
	}
	switch price := v.Get("usd_per_gb_between_zones"); {
	case len(c.Zones()) == 0 && price.Given():
		price.Failf("needs a type with zones")
	case price.Given():
		c.ZoneTraffic = FromUSD(price.Float(0, MaxPriceUSD))
	case len(c.Zones()) > 0:
		c.ZoneTraffic = DefaultZoneTraffic
	}
}

// inZones returns a copy of a type for each of its zones, or the type itself if it has none.
func inZones(t Type, zones input.Value) (pools []Type) {
	if !zones.Given() {
		return []Type{t}
	}
	for _, item := range zones.List(1, maxZones, "zones") {
		pool := t
		pool.Zone = item.Name()
		if err := CheckZone(pool.Zone); err != nil {
			item.Failf("%v", err)
		}
		if slices.ContainsFunc(pools, func(other Type) bool { return other.Zone == pool.Zone }) {
			item.Failf("%q is listed twice", pool.Zone)
		}
		pool.Name += zoneSeparator + pool.Zone
		pools = append(pools, pool)
	}
	return pools
}

func (c *Catalog) readFirst(v input.Value) {
	for _, key := range []struct {
		name string
		to   *string
	}{{"model", &c.Model}, {"version", &c.Version}} {
		if given := v.Get(key.name); given.Given() {
			*key.to = given.Name()
			if err := c.First().Check(); err != nil {
				given.Failf("%v", err)
			}
		}
	}
}

func readType(v input.Value) Type {
	v.Keys("name", "usd_per_hour", "preemptible", "max_count", "boot", "slots", "curve", "query_time", "noise_cv", "speed_spread", "burst",
		"whole", "memory_gb", "network_gbit_s", "instance_types", "start", "model_url", "load_timeout", "zones")
	t := Type{
		Name:        v.Get("name").Name(),
		Price:       ReadPrice(v.Get("usd_per_hour")),
		Preemptible: v.Get("preemptible").Or("false").Bool(),
		Boot:        v.Get("boot").Or("0s").Duration(0, 24*time.Hour),
		Slots:       v.Get("slots").Or("1").Int(1, maxSlots),
		Curve:       readCurve(v.Get("curve")),
		QueryTime:   v.Get("query_time").Or("0s").Duration(0, time.Hour),
		NoiseCV:     v.Get("noise_cv").Or("0").Float(0, 10),
		SpeedSpread: v.Get("speed_spread").Or("0").Float(0, 0.99),
		Network:     readGbits(v.Get("network_gbit_s")),
		Whole:       v.Get("whole").Or("false").Bool(),
	}
	if _, tag := Untagged(t.Name); tag != "" {
		v.Get("name").Failf("can't start with %q, which is how a cluster names a model version's types", tag+tagMark)
	}
	if quota := v.Get("max_count"); quota.Given() {
		t.MaxCount = quota.Int(0, MaxMachines)
		if t.MaxCount == 0 {
			quota.Failf("must be 1 or more; leave it out for no limit, or leave the type out to rent none")
		}
	}
	if memory := v.Get("memory_gb"); memory.Given() {
		t.MemoryGB = ReadMemory(memory)
	}
	if names := v.Get("instance_types"); names.Given() {
		for _, name := range names.List(1, maxInstanceTypes, "instance types") {
			t.InstanceTypes = append(t.InstanceTypes, name.Name())
		}
	}
	if start := v.Get("start"); start.Given() {
		for _, word := range start.List(1, maxWords, "words: a program and its arguments") {
			t.Start = append(t.Start, word.Text())
		}
	}
	if url := v.Get("model_url"); url.Given() {
		t.ModelURL = url.Text()
		if err := checkModelURL(t.ModelURL); err != nil {
			url.Failf("%v", err)
		}
	}
	if limit := v.Get("load_timeout"); limit.Given() {
		t.LoadTimeout = limit.Duration(time.Second, 24*time.Hour)
	}
	if b := v.Get("burst"); b.Given() {
		b.Keys("sustained_share", "credit", "throttled_speed")
		t.Burst = &Burst{
			SustainedShare: b.Get("sustained_share").Float(0.001, 1),
			Credit:         b.Get("credit").Duration(time.Microsecond, 1000*time.Hour),
			ThrottledSpeed: b.Get("throttled_speed").Float(0.001, 1),
		}
	}
	return t
}

func readCurve(v input.Value) Curve {
	var c Curve
	for _, item := range v.List(1, maxPoints, "[products, milliseconds] points") {
		products, ms := item.Pair("[products, milliseconds]")
		p := Point{products.Int(1, maxBatch), time.Duration(math.Round(ms.Float(0.001, 3_600_000) * float64(time.Millisecond)))}
		if len(c) > 0 && p.Products <= c.Max() {
			item.Failf("sizes must rise, and %d comes after %d", p.Products, c.Max())
		}
		c = append(c, p)
	}
	return c
}
