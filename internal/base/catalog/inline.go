package catalog

import "larkspur/internal/base/input"

// ReadValue reads and checks a catalog that is written inside another file.
func ReadValue(v input.Value) (c Catalog) {
	c.read(v)
	if v.Failed() {
		return Catalog{}
	}
	return c
}
