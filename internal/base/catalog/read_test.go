package catalog

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/input"
)

const sample = `name: two
types:
  - name: plain
    usd_per_hour: 0.1664
    curve: [[10, 2.5], [100, 8]]
  - name: full
    usd_per_hour: 0.057
    preemptible: true
    max_count: 30
    boot: 30s
    slots: 4
    curve: [[10, 3]]
    noise_cv: 0.01
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
    query_time: 1.9ms
`

func TestEveryKeyAndDefault(t *testing.T) {
	want := &Catalog{Name: "two", Types: []Type{
		{Name: "plain", Price: 166_400, Slots: 1, Curve: Curve{{10, 2500 * time.Microsecond}, {100, 8 * time.Millisecond}}},
		{
			Name: "full", Price: 57_000, Preemptible: true, MaxCount: 30, Boot: 30 * time.Second, Slots: 4,
			Curve: Curve{{10, 3 * time.Millisecond}}, NoiseCV: 0.01, SpeedSpread: 0.1, Burst: &Burst{0.8, 200 * time.Millisecond, 0.5},
			QueryTime: 1900 * time.Microsecond,
		},
	}}
	for _, text := range []string{sample, "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n")} {
		if got, err := Parse("c.yaml", []byte(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestMistakesNameTheirPlaceAndCause(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"boot:", "bot:", `c.yaml:10: types[1]: unknown key "bot"`},
		{"1.9ms", "-1ms", "c.yaml:16: types[1].query_time: "},
		{"1.9ms", "1.9", "c.yaml:16: types[1].query_time: "},
		{"0.057", "-0.057", "c.yaml:7: types[1].usd_per_hour: can't be negative"},
		{"0.057", "0", "c.yaml:7: types[1].usd_per_hour: must be from 0.000001"},
		{"0.057", "$0.057", "c.yaml:7: types[1].usd_per_hour: must be a plain number"},
		{"[[10, 3]]", "[]", "c.yaml:12: types[1].curve: has 0 [products, milliseconds] points"},
		{"[[10, 3]]", "[10, 3]", "c.yaml:12: types[1].curve[0]: must be a pair"},
		{"[100, 8]", "[10, 8]", "c.yaml:5: types[0].curve[1]: sizes must rise"},
		{"[100, 8]", "[100, 0]", "c.yaml:5: types[0].curve[1][1]: must be from 0.001"},
		{"name: full", "name: plain", `c.yaml:6: types[1].name: another type is already named "plain"`},
		{"30s", "30", "c.yaml:10: types[1].boot: must be a time with its unit"},
		{"max_count: 30", "max_count: 0", "c.yaml:9: types[1].max_count: must be 1 or more"},
		{"slots: 4", "slots: 1.5", "c.yaml:11: types[1].slots: must be a whole number"},
		{"credit: 200ms, ", "", "c.yaml:15: types[1].burst.credit: missing"},
		{"name: full", "name: f\xfcll", "save the file as UTF-8"},
	} {
		_, err := Parse("c.yaml", []byte(strings.Replace(sample, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample)
	for _, name := range input.Builtins("catalogs") {
		text, err := Text(name)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, err := Parse("c.yaml", []byte(text))
		if err != nil {
			if !strings.HasPrefix(err.Error(), "c.yaml") {
				t.Errorf("the error doesn't name the file: %v", err)
			}
			return
		}
		for i := range c.Types {
			if limit := c.Types[i].Limit(2*time.Hour, 1); !(limit > 0) || c.Types[i].Price <= 0 {
				t.Errorf("accepted %+v, whose limit is %v", c.Types[i], limit)
			}
		}
	})
}
