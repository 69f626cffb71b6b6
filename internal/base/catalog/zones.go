package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A type that a file gives zones becomes one Type for each zone, with a name such as "small/us-east-1a". Such a Type is a
// capacity pool: it has its own quota and price, and the cloud can run out of it alone. Its family is the file's type.

// DefaultZoneTraffic is what EC2 bills for a gigabyte between two zones: a cent at each end.
const DefaultZoneTraffic = 2 * Dollar / 100

const zoneSeparator = "/"

var zoneName = regexp.MustCompile(`^[\w.-]{1,40}$`)

// CheckZone returns an error unless a zone may have that name.
func CheckZone(name string) error {
	if !zoneName.MatchString(name) {
		return fmt.Errorf("a zone's name is 1 to 40 letters, digits, dots, dashes or underscores, not %q", name)
	}
	return nil
}

// Named returns the name of the type that has this name, or else those of the capacity pools in that family.
func (c *Catalog) Named(name string) (names []string) {
	if c.Type(name) != nil {
		return []string{name}
	}
	for i := range c.Types {
		if t := &c.Types[i]; t.Family() == name {
			names = append(names, t.Name)
		}
	}
	return names
}

// Family is the type's name without its zone.
func (t *Type) Family() string {
	if t.Zone == "" {
		return t.Name
	}
	return strings.TrimSuffix(t.Name, zoneSeparator+t.Zone)
}

// InZone reports whether the type with a name is in a zone. No type is in the zone without a name.
func InZone(typeName, zone string) bool {
	family, ok := strings.CutSuffix(typeName, zone)
	return ok && zone != "" && strings.HasSuffix(family, zoneSeparator)
}

// Zones lists the zones that the types name, in alphabetical order.
func (c *Catalog) Zones() (zones []string) {
	for i := range c.Types {
		if z := c.Types[i].Zone; z != "" && !slices.Contains(zones, z) {
			zones = append(zones, z)
		}
	}
	slices.Sort(zones)
	return zones
}

// CrossingUSD returns what it costs to send one product to a machine in another zone, and its score back.
func (c *Catalog) CrossingUSD() float64 {
	const idBytes, scoreBytes = 8, 4
	return c.trafficUSD(idBytes + c.RowBytes() + scoreBytes)
}

// QueryCrossingUSD returns what it costs to send a whole query to a machine in another zone, and its answer back.
func (c *Catalog) QueryCrossingUSD(products float64) float64 {
	return c.trafficUSD(c.Bytes.Request) + products*c.CrossingUSD()
}

func (c *Catalog) trafficUSD(bytes int) float64 { return TrafficUSD(float64(bytes), c.ZoneTraffic) }
