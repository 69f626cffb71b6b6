package manifest

import "slices"

// A price holds only for the instance types and the market that it was given for. Merged one by one, a command's cap on spot machines
// could become the price of a file's on-demand ones, and the bill would pass the budget. So a type's offer is merged as a whole.

var offerKeys = []string{"instance_types", "preemptible", priceKey}

const offerChangedSince = "a type's instance_types, preemptible and usd_per_hour change together, and someone has changed one of them since"

// isOfOffer reports whether a field is part of a type's offer, in any catalog.
func isOfOffer(path []string) bool {
	n := len(path)
	return n >= 4 && path[n-4] == "catalog" && path[n-3] == "types" && slices.Contains(offerKeys, path[n-1])
}

// mergeOffer is merge for one such field, given all of its type's. To overwrite one part of an offer is to overwrite them all.
func (m *merger) mergeOffer(path []string, last, live, file Fields) *selection {
	typePath, key := path[:len(path)-1], path[len(path)-1]
	if equal(live[key], file[key]) {
		return nil
	}
	if raisesOnly(last, live, file) && !m.overwritesOffer(typePath) {
		return m.record(judge(last[key], live[key], file[key], false), differenceAt(path, last[key], live[key], file[key]))
	}
	v, d := judge(offerOf(last), offerOf(live), offerOf(file), m.overwritesOffer(typePath)), differenceAt(path, last[key], live[key], file[key])
	if v == refuse && judge(last[key], live[key], file[key], false) != refuse {
		d.Why = offerChangedSince
	}
	return m.record(v, d)
}

// raisesOnly reports whether a file leaves a type's instance types to the cluster, as the last one did, and raises a price that nobody
// has changed. The cluster fills those in by itself, and a higher price keeps the budget whichever they are.
func raisesOnly(last, live, file Fields) bool {
	was, _ := last[priceKey].(float64)
	is, _ := file[priceKey].(float64)
	namesNone := last["instance_types"] == nil && file["instance_types"] == nil
	return namesNone && equal(last["preemptible"], file["preemptible"]) && equal(last[priceKey], live[priceKey]) && is > was
}

func (m *merger) overwritesOffer(typePath []string) bool {
	return slices.ContainsFunc(offerKeys, func(part string) bool { return Covers(m.overwrite, append(slices.Clip(typePath), part)...) })
}

func offerOf(machineType Fields) (offer []any) {
	for _, key := range offerKeys {
		offer = append(offer, machineType[key])
	}
	return offer
}
