package main

import (
	"testing"

	"larkspur/internal/base/memory"
	"larkspur/internal/serve/registrar"
)

func TestARegistrarsIDsFitItsMemoryLimit(t *testing.T) {
	for _, limit := range []int64{registrarNeed.Least, 512 << 20} {
		keys, err := registrarKeys(0, limit, 1)
		if err != nil || keys < 1e6 || int64(keys)*registrar.BytesPerKey+registrar.BaseBytes > limit {
			t.Errorf("under %d bytes: %d IDs, %v", limit, keys, err)
		}
		if _, err := registrarKeys(keys+1, limit, 1); err == nil {
			t.Errorf("under %d bytes, --max-keys may be more than fits", limit)
		}
	}
	if keys, err := registrarKeys(registrar.MaxKeys, memory.NoLimit, 1); keys != registrar.MaxKeys {
		t.Errorf("with no limit: %d IDs, %v", keys, err)
	}
}
