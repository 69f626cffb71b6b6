package controller

import (
	"testing"
	"time"
)

func TestAnExportKeepsTheCanaryAndTheBake(t *testing.T) {
	t.Parallel()
	file := modelsFile.with("canary: 0", "canary: 0.01, bake: 30m")
	r := foundedFrom(t, modelsFile)
	r.expect(fieldNames(r.apply(file).Changed) == "models.search.bake models.search.canary", "the new pace was no change")
	r.nodes[r.leading()].Kill()
	r.expectFaithfulExport()
	r.apply(r.export().with("v1", "v2"))
	m := r.model("search")
	r.expect(m.Rollout.Bake == 30*time.Minute && m.Version("v2").Goal == whole/100, "the edited export began %+v", m)
}

func TestAFileAddsVersionsWithADemandAndNoWeight(t *testing.T) {
	t.Parallel()
	for _, first := range []settingsFile{modelsFile, sharedFile} {
		r := foundedFrom(t, first)
		dark := first.with("canary: 0", "canary: 0, versions: [{name: v2, demand_qps: 20}, {name: v3, demand_qps: 30}]")
		r.apply(dark)
		r.RunFor(30 * time.Second)
		m := r.model("search")
		for _, name := range []string{"v2", "v3"} {
			v := m.Version(name)
			r.expect(v.Weight == 0 && r.leader().Config().VersionRating(v).QPS > 0, "%s is %+v, rated %+v", name, v, r.leader().Config().VersionRating(v))
		}
		r.expect(r.apply(r.export()).Repeat, "the export differs from the file:\n%s", r.export())
		r.apply(first.with("v1", "v2"))
		r.await("its rollout", time.Minute, func() bool { return r.model("search").Version("v2").Weight == whole })
	}
}
