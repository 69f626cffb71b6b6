package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/input"
	"larkspur/internal/control/manifest"
)

const everyKey = `
name: shop
revision: 4
budget_usd_per_hour: 99.999999
demand_qps: auto
first_demand_qps: 500
floors: [{name: sale, qps: 900, from: "2030-11-29T09:00:00-05:00", for: 2h, every: 24h}]
protocol: grpc
in_time_target: 0.9995
insure_zone: true
client_zones: {a: 2, b: 1}
gap_cv: 1.5
expected_delay: {path: 7ms, jitter: 500us}
classes:
  - {name: "null", share: 1, deadline: 100ms, sizes: [[10, 1], [70, 1], [100, 1]], least_scored: 0.3}
  - {name: "a: b # é", share: 2, deadline: 1s, sizes: [[100, 1]]}
tenants: [{name: default, revoked: true}, {name: web, weight: 3}, {name: bulk, weight: 0}]
catalog:
  name: test
  row_bytes: 64
  request_bytes: 100
  usd_per_gb_between_zones: 0
  dispatcher_network_gbit_s: 10
  types:
    - {name: box, usd_per_hour: 0.057, zones: [a, b], boot: 90s, network_gbit_s: 5, curve: [[1, 1.001], [1000, 21]]}
    - {name: box, usd_per_hour: 0.06, zones: [c], curve: [[1, 1], [1000, 21]], burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}}
models:
  - {name: search, version: {007: 0.9, 1.10: 0.1}, share: 3, canary: 0, bake: 5m, versions: [{name: old, demand_qps: 20}]}
  - {name: ads, demand_qps: 50, catalog: larkspur, gap_cv: 0, expected_delay: {path: 3ms}}
  - name: news
    demand_qps: auto
    first_demand_qps: 10
    catalog: larkspur
    floors: [{name: vote, qps: 90, from: "2030-11-05T00:00:00Z", for: 2h}]
    classes: [{name: all, share: 1, deadline: 80ms, sizes: [[40, 1]]}]
`

func manifestOf(text string) (*manifest.Cluster, error) {
	return ReadManifest(input.Remote("shop.yaml", []byte(text)))
}

func expectRoundTrip(t *testing.T, c *manifest.Cluster) *manifest.Cluster {
	t.Helper()
	text, err := c.YAML()
	if err != nil {
		t.Fatal(err)
	}
	back, err := manifestOf(text)
	if err != nil {
		t.Fatalf("%v, in\n%s", err, text)
	}
	if _, report := manifest.Merge(c.Fields(), c, back, nil); len(report.Changed) > 0 || back.Revision != c.Revision {
		t.Fatalf("%+v, in\n%s", report, text)
	}
	return back
}

func TestEveryFileIsWrittenAsItWasRead(t *testing.T) {
	for _, name := range input.Builtins("scenarios") {
		s, err := Read(name)
		if err != nil {
			t.Fatal(err)
		}
		expectRoundTrip(t, new(s.FirstVersion("pack", nil)).Describe())
	}
	c, err := manifestOf(everyKey)
	if err != nil {
		t.Fatal(err)
	}
	back := expectRoundTrip(t, c)
	if !reflect.DeepEqual(back.Models, c.Models) || !reflect.DeepEqual(back.Catalog, c.Catalog) || *back.Models[0].Canary != 0 {
		t.Errorf("got %+v, want %+v", back, c)
	}
}

// A field that a catalog gains is written under its JSON name. If the reader calls it something else, see manifest's fileKeys.
func TestTheReaderKnowsEveryKeyThatACatalogIsWrittenWith(t *testing.T) {
	for _, owner := range []reflect.Type{reflect.TypeFor[catalog.Catalog](), reflect.TypeFor[catalog.Type]()} {
		for field := range owner.Fields() {
			c, err := manifestOf(everyKey)
			if err != nil {
				t.Fatal(err)
			}
			v := reflect.ValueOf(&c.Catalog).Elem()
			if owner != v.Type() {
				v = reflect.ValueOf(&c.Catalog.Types[0]).Elem()
			}
			fill(v.FieldByIndex(field.Index))
			text, _ := c.YAML()
			if _, err := manifestOf(text); text == "" || (err != nil && strings.Contains(err.Error(), "unknown key")) {
				t.Errorf("%s: %v", field.Name, err)
			}
		}
	}
}

// fill makes a value, and all inside it, other than zero.
func fill(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field)
		}
	case !v.IsZero():
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1).Convert(v.Type()))
	}
}

func TestMistakesInAModelsOwnKeysAreNamed(t *testing.T) {
	for want, change := range map[string][2]string{
		"must sum to 1":                       {"007: 0.9", "007: 0.8"},
		"must be from 0 to 1":                 {"007: 0.9", "007: 90"},
		"a multiple of 0.005":                 {"0.9, 1.10: 0.1", "0.999, 1.10: 0.001"},
		"is not NAME/VERSION":                 {"1.10:", "../x:"},
		"version: is empty":                   {"name: news", "name: news\n    version:"},
		"takes the place of share":            {"demand_qps: 50,", "demand_qps: 50, share: 1,"},
		"so it needs demand_qps":              {"old, demand_qps: 20", "old"},
		"only for the tenant":                 {"web, weight: 3", "web, revoked: true"},
		"leave the file's out":                {"share: 3", "demand_qps: 5"},
		"shop.yaml:25: catalog.types[0].boot": {"90s", "90"},
	} {
		if _, err := manifestOf(strings.Replace(everyKey, change[0], change[1], 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAFileThatIsSentReadsNoOther(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sizes.csv")
	if err := os.WriteFile(path, []byte("products,weight\n40,1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	text := strings.Replace(everyKey, "[[40, 1]]", path, 1)
	if _, err := ReadManifest(input.Bytes("shop.yaml", []byte(text))); err != nil {
		t.Fatal(err)
	}
	if _, err := manifestOf(text); err == nil || !strings.Contains(err.Error(), "can't name another") {
		t.Errorf("got %v", err)
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(everyKey)
	f.Add(`{name: s, budget_usd_per_hour: 9, demand_qps: 5, classes: [{name: c, share: 1, deadline: 1s, sizes: [[1, 1]]}],
catalog: {name: c, types: [{name: t, usd_per_hour: 1, memory_gb: 8, curve: [[1, 1]], start: [run, "{model}"]}]},
models: [{name: a, memory_gb: 1, version: {1: 0.5, 2: 0.5}, versions: [{name: 1, memory_gb: 2}]}, {name: b, memory_gb: 1, demand_qps: 3}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := manifestOf(text); err == nil {
			expectRoundTrip(t, c)
		}
	})
}

func TestACatalogWithAPriceForEachZoneIsWrittenAsItWasRead(t *testing.T) {
	c, err := manifestOf(everyKey)
	if err != nil {
		t.Fatal(err)
	}
	box := c.Catalog.Types[0]
	c.Catalog.Types = nil
	for i := range catalog.MaxPools {
		box.Zone, box.Price = "abc"[i%3:][:1], box.Price+1
		box.Name = fmt.Sprint("box", i/3, "/", box.Zone)
		c.Catalog.Types = append(c.Catalog.Types, box)
	}
	expectRoundTrip(t, c)
}
