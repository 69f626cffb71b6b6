package settings

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/input"
)

// everySetting has each key of a settings file and a catalog, with a value that isn't its default. A line that ends in "#?" may be
// left out. Where some keys exclude others, the lines that end in one letter go together.
const everySetting = `name: shop
revision: 4 #?
controllers: 5 #?
dispatchers: 4 #?
budget_usd_per_hour: 99.999999
demand_qps: auto #a
first_demand_qps: 500 #a
floors: [{name: sale, qps: 900, from: "2030-11-29T09:00:00-05:00", for: 2h, every: 24h}] #a
demand_qps: 700 #s
pool: {box/a: 2, big/b: 1} #p
protocol: grpc #?
in_time_target: 0.9995 #?
insure_zone: true #a
client_zones: {a: 2, b: 1} #?
gap_cv: 1.5 #?
expected_delay: {path: 7ms, jitter: 500us} #?
request_bytes: 300 #?
classes:
  - {name: "null", share: 1, deadline: 100ms, sizes: [[10, 1], [70, 1], [100, 1]], least_scored: 0.3}
  - {name: "a: b # é", share: 2, deadline: 1s, sizes: [[100, 1]]} #?
tenants: [{name: default, revoked: true, weight: 0}, {name: web, weight: 3}, {name: bulk, weight: 0}] #?
catalog:
  name: test
  model: search #?
  version: "007" #?
  real: true #?
  features: 16 #?
  row_bytes: 128 #?
  request_bytes: 100 #?
  usd_per_gb_between_zones: 0.03 #?
  dispatcher_network_gbit_s: 10 #?
  types:
    - {name: big, usd_per_hour: 0.5, memory_gb: 16, zones: [b], curve: [[1, 1], [1000, 9]]}
    - name: box
      usd_per_hour: 0.057
      zones: [a, b, c]
      curve: [[1, 1.001], [1000, 21]]
      memory_gb: 8
      preemptible: true #?
      max_count: 300 #?
      boot: 90s #?
      slots: 2 #?
      noise_cv: 0.1 #?
      query_time: 1.9ms #?
      speed_spread: 0.2 #?
      burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5} #?
      whole: true #?
      network_gbit_s: 5 #?
      instance_types: [c7i.large, m7i.large] #?
      start: [serve, "{model}", "{version}", "010"] #?
      model_url: http://127.0.0.1:8000/v2/models/{model}-{version} #?
      load_timeout: 7m #?
models: #as
  - name: search #as
    version: {007: 0.9, 1.10: 0.1} #as
    share: 3 #as?
    canary: 0.01 #as?
    bake: 30m #as?
    gap_cv: 2 #as?
    memory_gb: 2 #s
    min_zones: 2 #s?
    per_row: ["*"] #s
    per_query: [history, age] #s?
    repeat: user #s?
    sample_file: /samples/search.json #s?
    versions: [{name: old, demand_qps: 20, shadow: 0, memory_gb: 1, per_row: x}] #s?
    versions: [{name: "1.10", catalog: {name: test, types: [{name: v, usd_per_hour: 2, curve: [[1, 2], [1000, 9]]}]}}, {name: new, shadow: 0.25}] #a?
    least_agreement: 0.9 #a?
    least_agreement: 0 #s?
  - name: ads #as
    canary: 0 #as?
    bake: 0s #as?
    memory_gb: 1 #s
    demand_qps: 50 #s?
    demand_qps: auto #a
    first_demand_qps: 10 #a
    floors: [{name: vote, qps: 90, from: "2030-11-05T00:00:00Z", for: 2h}] #a?
    catalog: {name: test, features: 3, types: [{name: w, usd_per_hour: 3, curve: [[1, 2], [1000, 8]]}]} #a?
    expected_delay: {path: 3ms} #as?
    classes: [{name: all, share: 1, deadline: 80ms, sizes: [[40, 1]]}] #as?
  - {name: light, demand_qps: 0} #a
  - {name: light, demand_qps: 0, memory_gb: 1} #s
pipelines: #as
  - name: feed #as
    stages: [{model: light, score: logit}, {model: light, best: 50, least: 5, score_input: prior}] #as
    per_row: price #as
    per_query: history #as
    fallback: ads #s?
    top_k: 7 #as?
    demand_qps: 30 #s
    demand_qps: auto #a
    first_demand_qps: 30 #a
    floors: [{name: game, qps: 90, from: "2030-11-05T00:00:00Z", for: 2h}] #a?
    classes: [{name: all, share: 1, deadline: 90ms, sizes: [[400, 1]]}] #as?
`

var lineMarks = regexp.MustCompile(` #([aps]*)(\??)$`)

// drawFile returns the lines of everySetting for one kind of cluster, with each optional one at some odds.
func drawFile(draw *rand.Rand, kind string, odds float64) string {
	lines := slices.DeleteFunc(strings.Split(everySetting, "\n"), func(line string) bool {
		marks := lineMarks.FindStringSubmatch(line)
		return marks != nil && ((marks[1] != "" && !strings.Contains(marks[1], kind)) || (marks[2] != "" && draw.Float64() >= odds))
	})
	return strings.Join(lines, "\n")
}

func mustRead(t *testing.T, text string) *Cluster {
	t.Helper()
	s := new(Cluster)
	if err := input.ReadYAML(input.Remote("shop.yaml", []byte(text)), s.ReadValue); err != nil {
		t.Fatalf("%v, in\n%s", err, text)
	}
	return s
}

// exportOf returns what `larkspur export` prints for the cluster that some settings found. Its service counts the members.
func exportOf(t *testing.T, s *Cluster) string {
	t.Helper()
	c := new(s.FirstVersion("pack", nil)).Describe()
	c.Controllers, c.Dispatchers = s.Controllers, s.Dispatchers
	text, err := c.YAML()
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// leaves returns each number, string and bool in a value's JSON, by its path.
func leaves(t *testing.T, value any) map[string]any {
	var tree any
	if text, err := json.Marshal(value); err != nil || json.Unmarshal(text, &tree) != nil {
		t.Fatal(err)
	}
	found := map[string]any{}
	var walk func(path string, node any)
	walk = func(path string, node any) {
		switch node := node.(type) {
		case map[string]any:
			for key, inner := range node {
				walk(path+"."+key, inner)
			}
		case []any:
			for i, inner := range node {
				walk(fmt.Sprint(path, ".", i), inner)
			}
		case float64:
			found[path] = math.Round(node * 1e9) // shares are scaled again on each trip
		case string, bool:
			found[path] = node
		}
	}
	walk("", tree)
	return found
}

// restated matches what an export may say in another place. A model and its cluster may swap what one inherits from the other, and the
// origin is a place in the file. The founded clusters show that those mean the same.
var restated = regexp.MustCompile(`^\.read\.(origin|workload|own_models\..*(gap_cv|expected_delay|classes|catalog))`)

// What the reader returns is compared too, since neither a founded cluster nor its export has what the founding has dropped.
func TestAnExportLosesNoSetting(t *testing.T) {
	draw := rand.New(rand.NewPCG(5, 5))
	all := func(s *Cluster) map[string]any {
		founded := new(s.FirstVersion("pack", nil)).Describe()
		return leaves(t, map[string]any{"read": s, "founded": founded})
	}
	for i := range 120 {
		text := drawFile(draw, "aps"[i%3:][:1], []float64{1, 0.5, 0.1, 0.9}[i%4])
		s := mustRead(t, text)
		export := exportOf(t, s)
		got := all(mustRead(t, export))
		for path, want := range all(s) {
			if got[path] != want && !restated.MatchString(path) {
				t.Fatalf("%s was %v, and is %v. This file:\n%s\nwas exported as:\n%s", path, want, got[path], text, export)
			}
		}
	}
}

var knownKeys = regexp.MustCompile(`the keys here are (.*)`)

// A reader names its keys when it meets an unknown one, so a key that it gains can't be left out of the round trip.
func TestEverySettingHasEveryKey(t *testing.T) {
	onlyInScenarios := []string{"actual_catalog", "cloud", "seed", "clients", "shoppers", "top_k", "load", "events", "traffic"}
	text := drawFile(rand.New(rand.NewPCG(1, 1)), "s", 1)
	for _, before := range []string{
		"revision:", "  features:", "      slots:", "    canary: 0.01", "least_scored:", "revoked:", "sustained_share:", "jitter:", "demand_qps: 20",
		"    top_k:", "least: 5",
	} {
		unknown := "unknown: 1, "
		if indent := before[:len(before)-len(strings.TrimLeft(before, " "))]; strings.Contains(text, "\n"+before) {
			unknown = indent + "unknown: 1\n"
		}
		_, err := manifestOf(strings.Replace(text, before, unknown+before, 1))
		keys := knownKeys.FindStringSubmatch(fmt.Sprint(err))
		if keys == nil {
			t.Fatalf("an unknown key before %q gave %v", before, err)
		}
		for key := range strings.SplitSeq(keys[1], ", ") {
			if !strings.Contains(everySetting, key+":") && !slices.Contains(onlyInScenarios, key) {
				t.Errorf("everySetting lacks the key %s", key)
			}
		}
	}
}

var keyAndValue = regexp.MustCompile(`(\w+): ("[^"]*"|[\w./]+)([,}]| #|\n)`)

func TestNoKeyMayBeBlank(t *testing.T) {
	for _, kind := range []string{"a", "p", "s"} {
		text := drawFile(rand.New(rand.NewPCG(1, 1)), kind, 1)
		for _, at := range keyAndValue.FindAllStringSubmatchIndex(text, -1) {
			key, line := text[at[2]:at[3]], 1+strings.Count(text[:at[4]], "\n")
			for _, blank := range []string{"", "null", "~"} {
				_, err := manifestOf(text[:at[4]] + blank + text[at[5]:])
				if said := fmt.Sprint(err); !strings.HasPrefix(said, fmt.Sprintf("shop.yaml:%d: ", line)) || !strings.Contains(said, key+": is empty") {
					t.Errorf("with %q for %s on line %d: %v", blank, key, line, err)
				}
			}
		}
	}
}

func TestACharacterThatLooksLikeASpaceOrLikeNothingMakesNoOtherName(t *testing.T) {
	text := drawFile(rand.New(rand.NewPCG(1, 1)), "a", 1)
	for _, name := range []string{"box\u00a0# the cheap one", "box\u200b", "\ufeffbox", "b\u00adox", `"big\u202fbox"`} {
		if _, err := manifestOf(strings.Replace(text, "name: box", "name: "+name, 1)); !strings.Contains(fmt.Sprint(err), "looks like a plain space or like nothing") {
			t.Errorf("%+q gave %v", name, err)
		}
	}
}
