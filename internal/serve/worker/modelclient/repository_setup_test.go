package modelclient

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestADigestCountsWhatMayChangeAnAnswerAndNothingElse(t *testing.T) {
	const base = `"backend":"python","input":[{"name":"x","dims":[1,0]}],"parameters":{"scale":{"string_value":"1"}}`
	digest := func(fields string) string { return setupFromJSON([]byte("{" + fields + "}")).Digest }
	for fields, same := range map[string]bool{
		base + `,"instance_group":[{"gpus":[0,1]}],"version_policy":{"all":{}},"dynamic_batching":{"priority_levels":2}`: true,
		base + `,"runtime":"","batch_input":[],"optimization":{"eager_batching":false},"max_batch_size":8`:               true,
		`"parameters":{"scale":{"string_value":"1"}}, "input":[{"dims":[1,0],"name":"x"}], "backend":"python"`:           true,

		base + `,"default_model_filename":"other.py"`:                  false,
		base + `,"a_field_of_a_later_release":1`:                       false,
		base + `,"parameters":{"scale":{"string_value":"100"}}`:        false,
		base + `,"parameters":{"scale":{"string_value":"1"},"raw":{}}`: false,
		base + `,"input":[{"name":"x","dims":[1]}]`:                    false,
	} {
		if got := digest(fields) == digest(base); got != same {
			t.Errorf("the digest of {%s} is the same: %v", fields, got)
		}
	}
}

func TestADigestByGRPCIsTheSameForAnyOrderOfAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	config := func(values ...string) encoded {
		var parameters, step encoded
		for _, i := range random.Perm(len(values)) {
			entry := string(append(textField(mapKeyField, string(rune('a'+i))), textField(mapValueField, values[i])...))
			parameters, step = append(parameters, textField(14, entry)...), append(step, textField(3, entry)...)
		}
		return slices.Concat(parameters, textField(ensembleField, string(textField(stepField, string(step)))))
	}
	want := setupFromProto(config("1", "2", "3")).Digest
	for range 20 {
		if setupFromProto(config("1", "2", "3")).Digest != want || setupFromProto(config("2", "1", "3")).Digest == want {
			t.Fatal("the digest follows the order of the entries, and not their values")
		}
	}
}

func FuzzSetup(f *testing.F) {
	f.Add([]byte(`{"ensemble_scheduling":{"step":[{"model_name":"a"}]},"parameters":{"a":[]}}`))
	f.Add([]byte(textField(ensembleField, string(textField(stepField, "a")))))
	f.Fuzz(func(t *testing.T, body []byte) {
		if s := setupFromJSON(body); s.whole != nil && setupFromJSON(mustJSON(s.whole)).Digest != s.Digest {
			t.Errorf("%q has another digest once it has been sent back", body)
		}
		if (setupFromProto(body).Digest == "") != (len(body) == 0) {
			t.Errorf("%q has no digest", body)
		}
	})
}
