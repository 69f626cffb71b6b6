package logfile

// Row is one query and its response. An optional column is null where its field is empty.
type Row struct {
	// Time is when its deadline began to run, in microseconds since 1970.
	Time        int64   `parquet:"time,timestamp(microsecond)"`
	ID          string  `parquet:"id,optional"`
	IDHash      string  `parquet:"id_hash"`
	SampleShare float64 `parquet:"sample_share"`
	Protocol    string  `parquet:"protocol,dict"`
	Tenant      string  `parquet:"tenant,optional,dict"`
	Dispatcher  string  `parquet:"dispatcher,dict"`

	// Model is the model or the pipeline that it named. Arm has its shopper's version of that model, or of each stage's.
	Model      string `parquet:"model,optional,dict"`
	Arm        string `parquet:"arm,optional,dict"`
	DeadlineUS int64  `parquet:"deadline_us"`
	Shopper    uint64 `parquet:"shopper"`
	Size       int32  `parquet:"size"`
	// Products are a ranking query's. Inputs has its other tensors, or all those of a query in a model's own terms.
	Products []uint64 `parquet:"products,list"`
	Inputs   []Tensor `parquet:"inputs,list"`

	Outcome   string  `parquet:"outcome,dict"`
	LatencyUS int64   `parquet:"latency_us"`
	ScoredBy  string  `parquet:"scored_by,optional,dict"`
	Stages    []Stage `parquet:"stages,list"`
	Shrunk    bool    `parquet:"shrunk"`
	Fallback  bool    `parquet:"fallback"`
	// Scores are a ranking query's. For a model's own tensors they repeat the one of Outputs that ranks the products, if there is one.
	Scores    []float64 `parquet:"scores,list"`
	Positions []int32   `parquet:"positions,list"`
	Outputs   []Tensor  `parquet:"outputs,list"`

	Parameters []Parameter `parquet:"parameters,list"`
}

// Tensor is as in package tensor.
type Tensor struct {
	Name     string  `parquet:"name,dict"`
	Datatype string  `parquet:"datatype,dict"`
	Shape    []int64 `parquet:"shape,list"`
	Data     []byte  `parquet:"data,plain"`
}

// Stage is one call that an answer rests on.
type Stage struct {
	Model    string `parquet:"model,dict"`
	Version  string `parquet:"version,dict"`
	Products int32  `parquet:"products"`
}

// Parameter is one that the model was given, or gave.
type Parameter struct {
	Of     string `parquet:"of,dict"`              // "request" or "response"
	Tensor string `parquet:"tensor,optional,dict"` // empty for that message's own
	Name   string `parquet:"name"`
	Value  string `parquet:"value"` // as in tensor.Parameter
}

// bytes is more than the row takes in a file. Parquet adds lengths and levels to the values, and compression a little to those that
// don't shrink.
func (r *Row) bytes() int64 {
	const fixed, forItem = 512, 128
	n := fixed + len(r.ID) + len(r.Arm) + len(r.ScoredBy) + 9*(len(r.Products)+len(r.Scores)) + 5*len(r.Positions)
	for _, tensors := range [][]Tensor{r.Inputs, r.Outputs} {
		for _, t := range tensors {
			n += forItem + len(t.Name) + len(t.Data)
		}
	}
	for _, s := range r.Stages {
		n += forItem + len(s.Model) + len(s.Version)
	}
	for _, p := range r.Parameters {
		n += forItem + len(p.Tensor) + len(p.Name) + len(p.Value)
	}
	return int64(n)
}
