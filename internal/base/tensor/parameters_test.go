package tensor

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/wire"
)

// set takes names and values in turn.
func set(t testing.TB, pairs ...any) Parameters {
	var list []Parameter
	for pair := range slices.Chunk(pairs, 2) {
		p, err := NewParameter(pair[0].(string), pair[1])
		if err != nil {
			t.Fatal(err)
		}
		list = append(list, p)
	}
	s, err := NewParameters(list...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestSetsAreEqualOnlyIfTheirNamesTypesAndValuesAre(t *testing.T) {
	if a, b := set(t, "a", 1, "b", "x"), set(t, "b", 0, "b", "x", "a", int8(1)); a != b {
		t.Errorf("%v and %v differ", a, b)
	}
	seen := map[Parameters]bool{{}: true, set(t, "a1", ""): true}
	for _, value := range []any{int64(1), uint64(1), 1.0, "1", true, nil, "null", json.RawMessage("[1]")} {
		s := set(t, "a", value)
		if got, _ := s.Get("a"); seen[s] || !reflect.DeepEqual(got, value) {
			t.Errorf("%#v is held as %v, and read as %#v", value, s, got)
		}
		seen[s] = true
	}
}

func TestAValueThatIsNotOfItsKindIsRefused(t *testing.T) {
	for _, p := range []Parameter{
		{"a", `1,"sequence_id":7`, KindInt64}, {"a", "01", KindUint64}, {"a", "1", KindDouble}, {"a", "yes", KindBool},
		{"a", "", KindNull}, {"a", "[", KindJSON}, {"a", "\xff", KindString}, {"\xff", "", KindString}, {"a", "1", KindJSON + 1},
	} {
		if s, err := parseParameters(p.append(nil)); err == nil {
			t.Errorf("%+v was read as %v", p, s)
		}
	}
}

// A worker's queries needn't have come from a gateway or from the Go client.
func TestAWorkerRefusesParametersThatNoCallerMaySend(t *testing.T) {
	for _, name := range []string{"shared_memory_region", "sequence_id", "timeout", "binary_data_output"} {
		own := Part{Rows: 1, Options: Options{Parameters: set(t, name, 1)}}
		_, ownErr := ReadPart(new(own.Pack()))
		var ranking wire.Rows
		(&Extras{Parameters: RankingParameters{OnRequest: own.Parameters}}).AppendTo(&ranking)
		if _, err := ReadExtras(&ranking); err == nil || ownErr == nil {
			t.Errorf("%s: got %v and %v", name, ownErr, err)
		}
	}
}

func pieceWith(from, count int, response, output Parameters, columns ...wire.Column) []byte {
	table := AddParameters(wire.NewTable(nil), response)
	for _, c := range columns {
		table = table.Add(c)
	}
	p := wire.Piece{From: from, Count: count, Table: AddOutputParameters(table, Scores, output)}
	b := make([]byte, p.Size())
	p.Put(b)
	return b
}

func TestASplitQueryGetsOnlyTheParametersThatAllOfItsPartsHave(t *testing.T) {
	first, second, common := set(t, "same", 1, "value", 1, "type", 1, "one", 1), set(t, "same", 1, "value", 2, "type", 1.0), set(t, "same", 1)
	scores := zeros(Scores, Float32, 2)
	answer, err := Join(slices.Concat(pieceWith(2, 2, second, Parameters{}, scores.Column(true)), pieceWith(0, 2, first, first, scores.Column(true))), 4)
	if err != nil || answer.Parameters != common || !answer.Outputs[0].Parameters.IsZero() {
		t.Errorf("got %+v, %v", answer, err)
	}
	model := &wire.Model{Real: true}
	ranked, err := JoinRanking(slices.Concat(make([]byte, 16), pieceWith(0, 3, first, first), pieceWith(2, 2, second, second)), 4, model)
	if err != nil || ranked.Parameters != common || ranked.ScoreParameters != common || len(ranked.Scores) != 16 {
		t.Errorf("a ranking query got %+v, %v", ranked, err)
	}
	ranked, err = JoinRanking(slices.Concat(make([]byte, 16), pieceWith(0, 3, first, first)), 4, model)
	if err != nil || !ranked.Parameters.IsZero() || len(ranked.Scores) != 16 {
		t.Errorf("one whose last part had none got %+v, %v", ranked, err)
	}
}

func TestARankingQueryCannotAskForClassification(t *testing.T) {
	parameters := RankingParameters{OnScores: set(t, "classification", 2)}
	if err := parameters.Check(); err == nil || !strings.Contains(err.Error(), "classification") {
		t.Errorf("got %v", err)
	}
}

// FuzzTables gives one table to every reader of tables.
func FuzzTables(f *testing.F) {
	s, in := set(f, "a", 1.5, "b", []int{1}, "c", "x"), zeros("x", Int8, 1)
	in.Parameters = s
	seed := Part{Rows: 1, Inputs: []Tensor{in}, ByRow: []bool{true}, Outputs: []string{"y"}, Options: Options{s, map[string]Parameters{"y": s}}}
	f.Add([]byte(wire.TableOf(seed.Pack().Columns)))
	var ranking wire.Rows
	(&Extras{[]byte("history"), RankingParameters{OnRequest: s, OnScores: s}}).AppendTo(&ranking)
	f.Add([]byte(wire.TableOf(ranking.Columns)))
	f.Fuzz(func(t *testing.T, b []byte) {
		table, _, err := wire.CutTable(b, 1)
		if err != nil {
			return
		}
		if p, err := ReadPart(&wire.Rows{Count: 1, Format: wire.Columnar, Columns: slices.Collect(table.Columns(1))}); err == nil {
			again, err := ReadPart(new(p.Pack()))
			if err != nil || !reflect.DeepEqual(again, p) {
				t.Fatalf("%+v came back as %+v, %v", p, again, err)
			}
		}
		var rows, again wire.Rows
		for c := range table.Columns(1) {
			rows.Columns = append(rows.Columns, wire.Column{Label: c.Label, Data: c.Data})
		}
		if extras, err := ReadExtras(&rows); err == nil {
			extras.AppendTo(&again)
			if got, err := ReadExtras(&again); err != nil || got.Parameters != extras.Parameters || !bytes.Equal(got.RequestBytes, extras.RequestBytes) {
				t.Fatalf("%+v came back as %+v, %v", extras, got, err)
			}
		}
		piece := wire.Piece{Count: 1, Table: table}
		body := make([]byte, 4+piece.Size())
		piece.Put(body[4:])
		_, _ = Join(body[4:], 1)
		if answer, err := JoinRanking(body, 1, &wire.Model{Real: true}); err == nil && len(answer.Scores) != 4 {
			t.Fatalf("got %+v", answer)
		}
	})
}
