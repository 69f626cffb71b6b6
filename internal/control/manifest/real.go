package manifest

import "maps"

// markedReal returns a cluster's fields with `real: true` in each of its catalogs. A cluster that has been real stays so, and a
// file that leaves the key out therefore asks for no change.
func markedReal(fields Fields) Fields {
	marked := maps.Clone(fields)
	for key, value := range fields {
		inner, hasFields := value.(Fields)
		if !hasFields {
			continue
		}
		if _, hasTypes := inner["types"].(Fields); key == "catalog" && hasTypes { // a model may be named catalog too
			inner = maps.Clone(inner)
			inner["real"] = true
			marked[key] = inner
		} else {
			marked[key] = markedReal(inner)
		}
	}
	return marked
}
