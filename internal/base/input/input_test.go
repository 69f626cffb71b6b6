package input

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func readSizes(text string) (got [][2]float64, err error) {
	columns := [2]Column{{"products", []string{"products", "size"}, []string{"batch"}}, {"weight", []string{"count", "share"}, nil}}
	err = ReadCSV(Bytes("t.csv", []byte(text)), columns, func(r Row) {
		got = append(got, [2]float64{float64(r[0].Int(1, 10_000)), r[1].Float(0, 1e9)})
	})
	return got, err
}

func savedTables(t testing.TB) map[string]string {
	const clean = "products,weight\n20,0.25\n1000,3\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("products\tweight\r\n20\t0.25\r\n1000\t3\r\n")
	if err != nil {
		t.Fatal(err)
	}
	return map[string]string{
		"clean":                  clean,
		"byte-order mark":        "\ufeff" + clean,
		"UTF-16 with tabs":       utf16,
		"old Mac line ends":      strings.ReplaceAll(clean, "\n", "\r"),
		"no header":              "20,0.25\n1000,3",
		"title and gaps":         "Sizes, March\n\nproducts,weight\n20,0.25\n,\n# the rest\n1000,3\n\n",
		"decimal commas":         "products;weight\n20;0,25\n1000;3\n",
		"quoted and padded":      "\"products\", \"weight\"\n\"20\", \"0.25\"\n\"1,000\", 3.0\n",
		"spaced thousands":       "products;weight\n20;0,25\n1\u00a0000;3\n",
		"percentages":            "products,weight\n20,25%\n1000,300 %\n",
		"more columns":           "size,share,note\n20,0.25,a basket\n1000,3,\n",
		"columns the other way":  "Weight,Products\n0.25,20\n3,1000\n",
		"an ID first":            "id,products,count\n1,20,0.25\n2,1000,3\n",
		"an ID between":          "products,queryId,count\n20,1,0.25\n1000,2,3\n",
		"a nameless index":       ",Batch Size,count\n0,20,0.25\n1,1000,3\n",
		"a label first":          "page;products;count\nhome;20;0,25\nsearch;1000;3\n",
		"synonyms, reversed":     "count,size\n0.25,20\n3,1000\n",
		"another column between": "products,latency,count\n20,7,0.25\n1000,9,3\n",
		"a header as a comment":  "# weight,products\n0.25,20\n3,1000\n",
		"rows numbered under #":  "#,products,weight\n1,20,0.25\n2,1000,3\n",
		"a line of units":        "id,products,count\n-,each,a day\n1,20,0.25\n2,1000,3\n",
		"a running total":        "size,share,cumulative share\n20,0.25,0.25\n1000,3,3.25\n",
	}
}

func TestTablesAsPeopleSaveThem(t *testing.T) {
	for name, text := range savedTables(t) {
		if got, err := readSizes(text); err != nil || !reflect.DeepEqual(got, [][2]float64{{20, 0.25}, {1000, 3}}) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
}

func TestDoubtfulTablesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"products,weight\n":                                    "t.csv:1: found no rows",
		"products,weight\n1.000,2\n":                           `t.csv:2: products: "1.000" may have a thousands mark`,
		"products;weight\n10;1,500\n":                          `t.csv:2: weight: "1,500" may have a thousands mark`,
		"products,weight\n1,000,2\n":                           "t.csv:2: the row has 3 cells",
		"products,weight\nlO,2\n20,1\n":                        `t.csv:2: products: must be a plain number`,
		"products,weight\n10,1\n20\n":                          "t.csv:3: weight: missing",
		"products,weight\n10,NaN\n":                            "t.csv:2: weight: must be a plain number",
		"products,weight\n10,1\n\"20,1\n":                      "line 3",
		"id,products,count\n1,1.000,2\n":                       `t.csv:2: products: "1.000" may have a thousands mark`,
		"id,products\n1,20\n2,30\n":                            `t.csv:1: the header "id,products" doesn't show which columns`,
		"id,products,count\n1,20,5\nSumme,20,5\n":              `t.csv:3: the row has "Summe", and looks like a total`,
		"page,products,count\nhome,20,5\nTotal,20,5\n":         "looks like a total",
		"id,a,b\n1,20,5\n":                                     "doesn't show which columns",
		"sku,basket,hits\n71,20,5\n":                           "doesn't show which columns",
		"count,basket\n5,20\n":                                 "doesn't show which columns",
		"id,products,count,share\n1,20,5,0.5\n":                "doesn't show which columns",
		"min size,max size,count\n1,20,5\n":                    "doesn't show which columns",
		"products,weight,Products\n1,20,5\n":                   "gives two columns one name",
		"1,20,5000\n2,100,3000\n":                              "t.csv:1: there are numbers beyond the second column",
		"20,5\n1,000,2\n":                                      "t.csv:2: the row has 3 numbers and the first has 2",
		"n,share,note\n20,0.25,a basket\n1000,3,\n":            "name the two columns",
		"page;products;hits\nhome;20;0,25\nsearch;1000;3\n":    "name the two columns",
		"hits,products\n0.25,20\n3,1000\n":                     "name the two columns",
		"weight,n\n0.25,20\n3,1000\n":                          "name the two columns",
		"a,b,c\n20,0.25,1\n1000,3,2\n":                         "name the two columns",
		"size,p,cumulative share\n20,0.25,0.25\n1000,3,3.25\n": "name the two columns",
		"size,count,share\n20,0.25,8%\n1000,3,92%\n":           "name the two columns",
		"20,0.25,7\n1000,3,9\n":                                "name the two columns",
	} {
		if _, err := readSizes(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzTable(f *testing.F) {
	for _, text := range savedTables(f) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if rows, err := readSizes(text); err == nil && len(rows) == 0 {
			t.Error("no rows and no error")
		} else if err != nil && !strings.HasPrefix(err.Error(), "t.csv") {
			t.Errorf("the error doesn't name the file: %v", err)
		}
	})
}

func TestYAMLKeepsWhatWasWritten(t *testing.T) {
	const text = `%YAML 1.2
---
base: &base {name: 007, count: 010, wait: 1 h 30 m}
copy:
  <<: *base
  count: 1_000
`
	err := ReadYAML(Bytes("t.yaml", []byte(text)), func(v Value) {
		base, other := v.Get("base"), v.Get("copy")
		got := []any{other.Get("name").Name(), base.Get("count").Int(0, 1e6), other.Get("count").Int(0, 1e6), other.Get("wait").Duration(0, 2*time.Hour)}
		if want := []any{"007", 10, 1000, 90 * time.Minute}; !reflect.DeepEqual(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestBadYAML(t *testing.T) {
	for text, want := range map[string]string{
		"# nothing\n":                        "t.yaml:1: the file is empty",
		"a: 1\n---\na: 2\n":                  "t.yaml:3: a second YAML document",
		"a: 1\na: 2\n":                       "t.yaml:2:",
		"a: *b\n":                            "t.yaml:1: not valid YAML: unknown anchor 'b'",
		"a: [1, 2\n":                         "not valid YAML",
		"a: 1\nb: 2\n":                       `t.yaml:2: unknown key "b"; the keys here are a`,
		"- a\n":                              "t.yaml:1: must be a set of keys",
		"a: " + strings.Repeat("[", 100_000): "exceeded max depth",
		"a: " + strings.Repeat("[", 200) + strings.Repeat("]", 200):                        "t.yaml:1: lists and sets of keys are nested too deeply",
		"- &a " + strings.Repeat("0", 1<<20) + "\n- [" + strings.Repeat("*a,", 2000) + "]": "t.yaml:2: with its aliases written out",
		"%TAG ! a\n---\na: 1\n":                         "%TAG directives aren't supported",
		"a:\n\tb: 1\n":                                  `t.yaml:2: not valid YAML: found character that cannot start any token, in "\tb: 1"`,
		"a:\u00a01\nb: 2\n":                             `t.yaml:1: not valid YAML: a colon or dash must be followed by a plain space, in "a:\u00a01"`,
		"a: 1\nb: [1\nc: 2\n":                           "t.yaml:3: not valid YAML",
		"a: [" + strings.Repeat("1,", MaxBytes/4) + "]": "words and punctuation marks",
		"a: &a [*a]\n":                                  `t.yaml:1: the alias "a" is inside its own anchor`,
		"- &a [" + strings.Repeat("1,", 2000) + "]\n- [" + strings.Repeat("*a,", 2000) + "]": "t.yaml:2: with its aliases written out",
		strings.Repeat("#", MaxBytes+1): "larger than 4 MiB",
	} {
		err := ReadYAML(Bytes("t.yaml", []byte(text)), func(v Value) { v.Keys("a") })
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %s", text, err, want)
		}
	}
}

func TestAPlaceholderWithoutQuotesIsExplained(t *testing.T) {
	err := ReadYAML(Bytes("t.yaml", []byte("a: {model}")), func(v Value) { v.Get("a").Text() })
	if err == nil || !strings.Contains(err.Error(), "needs quotes") {
		t.Errorf("got %v", err)
	}
}

func TestNamedFilesShareALimit(t *testing.T) {
	path := filepath.Join(t.TempDir(), "large.csv")
	if err := os.WriteFile(path, make([]byte, MaxBytes), 0o600); err != nil {
		t.Fatal(err)
	}
	parent := Bytes("t.yaml", nil)
	for reads := 1; reads <= 5; reads++ {
		f, _ := parent.Find(path, "")
		if _, err := f.Text(); (err != nil) != (reads == 5) {
			t.Errorf("read %d: %v", reads, err)
		}
	}
}

func FuzzYAML(f *testing.F) {
	f.Add("a: &a {b: [1, ~]}\nc: {<<: [*a], ? d : e}\n---\n")
	f.Fuzz(func(t *testing.T, text string) {
		if err := ReadYAML(Bytes("t.yaml", []byte(text)), func(v Value) { v.Keys("a") }); err != nil && !strings.HasPrefix(err.Error(), "t.yaml") {
			t.Errorf("the error doesn't name the file: %v", err)
		}
	})
}

func TestFind(t *testing.T) {
	t.Chdir(t.TempDir())
	find := func(near File, path, folder string) File {
		t.Helper()
		f, err := near.Find(path, folder)
		if err != nil {
			t.Fatal(err)
		}
		return f
	}
	peak := find(File{}, "peak", "scenarios")
	if got := find(peak, "../catalogs/larkspur.yaml", "catalogs").String(); got != "built-in catalogs/larkspur.yaml" {
		t.Errorf("a built-in scenario's catalog is %s", got)
	}
	if err := os.WriteFile(filepath.Join(".", "peak"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if got := find(File{}, "peak", "scenarios").String(); got != "peak" {
		t.Errorf("a file on disk lost to %s", got)
	}
	if _, err := (File{}).Find("peek", "scenarios"); err == nil || !strings.Contains(err.Error(), "overload, paper-dien") {
		t.Errorf("an unknown name doesn't list the built-in ones: %v", err)
	}
}
