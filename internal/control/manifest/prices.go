package manifest

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/sets"
)

// A cluster has one price for each offer, and a file may list that offer in many catalogs. Merged only by path, a new model would be
// taken whole, and its stale price would replace a command's in every model. So each offer's price gets one verdict, wherever it stands.

const priceKey = "usd_per_hour"

// listing is a type in one of a file's catalogs.
type listing struct {
	path  []string
	price any
}

// listings returns the types of every catalog among some fields, by offer.
func listings(cluster Fields) map[string][]listing {
	byOffer := map[string][]listing{}
	add := func(owner ...string) {
		path := slices.Concat(owner, []string{"catalog", "types"})
		types := inside(cluster, path...)
		for _, name := range keysIn(types) {
			fields := inside(types, name)
			t := catalog.Type{Name: name, Preemptible: fields["preemptible"] == true}
			instanceTypes, _ := fields["instance_types"].([]any)
			for _, instanceType := range instanceTypes {
				t.InstanceTypes = append(t.InstanceTypes, show(instanceType))
			}
			byOffer[t.Offer()] = append(byOffer[t.Offer()], listing{slices.Concat(path, []string{name}), fields[priceKey]})
		}
	}
	add()
	for _, model := range keysIn(inside(cluster, "models")) {
		add("models", model)
		for _, version := range keysIn(inside(cluster, "models", model, "versions")) {
			add("models", model, "versions", version)
		}
	}
	return byOffer
}

func priceIn(list []listing) any {
	if len(list) == 0 {
		return nil
	}
	return list[0].price
}

// mergePrices follows the merge by path, and corrects its report. It returns the price of each offer that the cluster and the file
// price differently, given the prices of each.
func (m *merger) mergePrices(last, live, file Fields, livePrices, filePrices map[string]catalog.Money) map[string]catalog.Money {
	prices, inLast, inLive, inFile := map[string]catalog.Money{}, listings(last), listings(live), listings(file)
	for _, offer := range sets.Sorted(inFile) {
		price, inCluster := livePrices[offer]
		isNew := inLive[offer] == nil && inLast[offer] == nil
		if !inCluster || isNew || price == filePrices[offer] {
			continue
		}
		was, is := priceIn(inLast[offer]), fieldsOf(price)
		overwritten := slices.ContainsFunc(inFile[offer], func(l listing) bool { return m.overwritesOffer(l.path) })
		v := judge(was, is, priceIn(inFile[offer]), overwritten)
		if v == change {
			prices[offer] = filePrices[offer]
			m.reportTaken(inLive[offer])
			continue
		}
		prices[offer] = price
		for _, l := range inFile[offer] {
			if d := differenceAt(append(slices.Clip(l.path), priceKey), was, is, l.price); m.writesOffer(l.path) {
				m.Changed = slices.DeleteFunc(m.Changed, func(c Difference) bool { return c.Field == d.Field })
				m.record(v, d)
			}
		}
	}
	return prices
}

// writesOffer reports whether the merge by path has taken any of a type's offer from the file.
func (m *merger) writesOffer(typePath []string) bool {
	return slices.ContainsFunc(m.Changed, func(d Difference) bool {
		n := min(len(d.Path), len(typePath))
		return slices.Equal(d.Path[:n], typePath[:n]) && (n == len(d.Path) || isOfOffer(d.Path))
	})
}

// reportTaken reports as changed the kept prices of an offer, since another of its prices is overwritten.
func (m *merger) reportTaken(offer []listing) {
	fields := map[string]bool{}
	for _, l := range offer {
		fields[strings.Join(l.path, ".")+"."+priceKey] = true
	}
	m.Kept = slices.DeleteFunc(m.Kept, func(d Difference) bool {
		if fields[d.Field] {
			m.Changed = append(m.Changed, d)
		}
		return fields[d.Field]
	})
}

// Prices returns the price of each offer in any of the cluster's catalogs.
func (c *Cluster) Prices() map[string]catalog.Money {
	prices := map[string]catalog.Money{}
	for i := range c.Models {
		m := &c.Models[i]
		maps.Copy(prices, catalog.Prices(cmp.Or(m.Catalog, new(catalog.Catalog)).Types))
		for _, v := range m.Versions {
			maps.Copy(prices, catalog.Prices(cmp.Or(v.Catalog, new(catalog.Catalog)).Types))
		}
	}
	maps.Copy(prices, catalog.Prices(c.Catalog.Types))
	return prices
}

// setPrices gives some offers their prices in every catalog. It replaces what it changes, since others share that.
func (c *Cluster) setPrices(prices map[string]catalog.Money) {
	if len(prices) == 0 {
		return
	}
	priced := func(own *catalog.Catalog) *catalog.Catalog {
		if own != nil {
			own = new(*own)
			own.SetPrices(prices)
		}
		return own
	}
	c.Catalog, c.Models = *priced(&c.Catalog), slices.Clone(c.Models)
	for i := range c.Models {
		m := &c.Models[i]
		m.Catalog, m.Versions = priced(m.Catalog), slices.Clone(m.Versions)
		for j := range m.Versions {
			m.Versions[j].Catalog = priced(m.Versions[j].Catalog)
		}
	}
}
