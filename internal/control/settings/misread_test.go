package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func readWithSizes(t *testing.T, more, sizes string) (*Cluster, error) {
	t.Helper()
	dir := t.TempDir()
	const text = "name: t\ncatalog: larkspur\nbudget_usd_per_hour: 20\nclasses: [{name: a, share: 1, deadline: 1s, sizes: sizes.csv}]\n"
	for name, content := range map[string]string{"t.yaml": text + more, "sizes.csv": sizes} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Read(filepath.Join(dir, "t.yaml"))
}

func TestASizesFileIsReadRightlyOrRefused(t *testing.T) {
	const columns, total, read = "doesn't show which columns", "total", ""
	for text, want := range map[string]string{
		"Number of products,Share of queries (%)\n10,90\n1000,10\n":           read,
		"query_count,product_count\n90,10\n10,1000\n":                         read,
		"No.,batchSize,count,cumsum\n1,10,9,9\n2,1000,1,10\n":                 read,
		"products,weight,of\n10,9,daily mean\n1000,1,daily mean\n":            read,
		"page;day;size;count\nhome;2024-03-14;10;9\nfeed;2024-03-15;1000;1\n": read,
		"page,day,size,count\n,,-,-\nhome,Mon,10,9\nfeed,Tue,1000,1\n":        read,
		"products;weight\n10;9 004,5\n1000;1 000,5\n":                         read,
		"page,day,products,weight\nhome,Mon,n/a,9\nfeed,Tue,1000,1\n":         "sizes.csv:2: products: must be a plain number",
		"products,weight\n#N/A,9\n1000,1\n":                                   "sizes.csv:2: products: must be a plain number",
		"products,running total\n10,90\n1000,100\n":                           columns,
		"size,cumsum\n10,90\n1000,100\n":                                      columns,
		"size,count so far\n10,90\n1000,100\n":                                columns,
		"No.,products\n1,10\n2,1000\n":                                        columns,
		"#,products\n1,10\n2,1000\n":                                          columns,
		",products\n1,10\n2,1000\n":                                           columns,
		"queryid,products\n1,10\n97,1000\n":                                   columns,
		"product code,count\n71,9\n5,1\n":                                     columns,
		"71,10,9\n5,1000,1\n":                                                 "no header",
		"size,share\n10,0.9\n1000,1\n":                                        "running totals",
		"size,percent\n10,90\n1000,100\n":                                     "running totals",
		"b,products,weight\ns,10,90\nl,1000,10\nTotal queries,7,100\n":        total,
		"products,weight,note\n10,90,\n1000,10,\n1010,100,Total\n":            total,
		"b,products,weight\ns,10,90\nl,1000,10\nGesamt,109,100\n":             total,
		"b,products,weight\ns,10,90\nl,1000,10\ngrand_total,7,99\n":           total,
		"b,products,weight\ns,10,90\nl,1000,10\nAll queries,7,99\n":           total,
		"b,products,weight\ns,10,90\nl,1000,10\nAlle,1000,100\n":              total,
		"products,weight\n10,33%\n20,33%\n1000,33%\n1030,100%\n":              total,
		"size,share\n10,0.9\n1000,0.9999\n":                                   "running totals",
		"products,weight\n1010,100\n10,90\n1000,10\n":                         total,
		"products,weight\n10,\"1,125\"\n1000,\"0,125\"\n":                     "thousands mark",
		"products,weight\n10,90%\n1000,10\n":                                  "no % sign",
	} {
		s, err := readWithSizes(t, "", text)
		if (err == nil) != (want == read) || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		} else if err == nil {
			if got := s.Workload.Classes[0].Sizes; len(got) != 2 || got[0].Products != 10 || got[0].Weight != 0.9 || got[1].Products != 1000 {
				t.Errorf("%q: got %v", text, got)
			}
		}
	}
}

func TestAnEmptyKeyDoesNotSpendTheWholeBudget(t *testing.T) {
	for more, refused := range map[string]bool{
		"demand_qps:\n": true, "demand_qps: ~\n": true, "pool:\n#  small: 3\n": true, "": false, "demand_qps: 10\npool:\n": true,
	} {
		if _, err := readWithSizes(t, more, "10,1\n"); (err != nil) != refused || (refused && !strings.Contains(err.Error(), "is empty")) {
			t.Errorf("%q: got %v", more, err)
		}
	}
}
