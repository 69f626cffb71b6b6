package catalog

// TakeTurns orders dispatchers so that the zones take turns, in the order in which they first appear. However many of the first
// dispatchers hold machines, they then cover the zones evenly. Each zone's own order stays as it is.
func TakeTurns[D any](dispatchers []D, zoneOf func(D) string) {
	var zones []string
	byZone := map[string][]D{}
	for _, d := range dispatchers {
		zone := zoneOf(d)
		if byZone[zone] == nil {
			zones = append(zones, zone)
		}
		byZone[zone] = append(byZone[zone], d)
	}
	ordered := dispatchers[:0]
	for turn := 0; len(ordered) < len(dispatchers); turn++ {
		for _, zone := range zones {
			if turn < len(byZone[zone]) {
				ordered = append(ordered, byZone[zone][turn])
			}
		}
	}
}
