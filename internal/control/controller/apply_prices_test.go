package controller

import (
	"errors"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

const (
	bigType    = "{name: big, usd_per_hour: 2, boot: 3s, curve: [[1, 1], [1000, 51]]}"
	bigCatalog = "catalog: {name: own, types: [" + bigType + "]}"
	bigAds     = "  - {name: ads, " + bigCatalog + "}\n"
	bigNews    = "  - {name: news, " + bigCatalog + "}\n"
	searchFile = plainFile + "models:\n  - {name: search, version: v1, share: 3, canary: 0}\n"
)

func (r *rig) expectBigAt(usd catalog.Money) {
	r.t.Helper()
	got := catalog.Prices(r.saved().Catalog.Types)["big"]
	r.expect(got == usd*catalog.Dollar, "big costs $%v, not $%d", got.USD(), usd)
}

func TestAFileThatListsAnOfferOnceMoreKeepsItsPrice(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]settingsFile{
		"a new model":     searchFile + bigAds + bigNews,
		"a renamed model": searchFile + bigNews,
		"a new type":      searchFile.with("  types:\n", "  types:\n    - "+bigType+"\n") + bigAds,
	} {
		t.Run(name, func(t *testing.T) {
			r := foundedFrom(t, searchFile+bigAds)
			r.change(priceOf("big", 3))
			var overwrite []string
			if name == "a renamed model" { // or the price keeps ads from being retired
				overwrite = []string{"models.ads"}
			}
			r.expect(len(r.change(r.applying(next, overwrite...)).Report.Kept) > 0, "it reports nothing as kept")
			r.expectBigAt(3)
		})
	}
}

func TestAFileThatGivesAnOfferAThirdPriceElsewhereIsRefused(t *testing.T) {
	t.Parallel()
	const field = "models.news.catalog.types.big.usd_per_hour"
	r := foundedFrom(t, searchFile+bigAds)
	r.change(priceOf("big", 4))
	next := (searchFile + bigNews).with("usd_per_hour: 2", "usd_per_hour: 3")
	_, err := r.try(r.applying(next, "models.ads"), false)
	r.expect(errors.Is(err, edits.ErrConflict), "it gave %v", err)
	r.change(r.applying(next, "models.ads", field))
	r.expectBigAt(3)
}

func TestALateCatalogUndoesNoPriceOrQuotaOfAFile(t *testing.T) {
	t.Parallel()
	for _, dear := range []string{"usd_per_hour: 9", "usd_per_hour: 8, max_count: 3"} {
		r := foundedFrom(t, modelsFile)
		late := edits.Edit{Base: new(r.latest().Number), Catalog: &r.described().Catalog}
		r.apply(modelsFile.with("usd_per_hour: 8", dear))
		_, err := r.try(late, false)
		r.expect(errors.Is(err, edits.ErrConflict), "after %s, it gave %v", dear, err)
	}
}

func TestAFileKeepsThePriceOfAnOfferThatOnlyAFormerVersionHas(t *testing.T) {
	t.Parallel()
	r := foundedFrom(t, searchFile+bigAds)
	r.change(priceOf("big", 3))
	next := canaryOf("ads/2", 0, 0)
	next.Rollout.Catalog = &r.described().Catalog
	r.change(next)
	r.change(r.applying(searchFile + bigAds + bigNews))
	r.expectBigAt(3)
}
