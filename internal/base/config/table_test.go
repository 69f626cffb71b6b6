package config

import (
	"fmt"
	"testing"

	"larkspur/internal/base/wire"
)

// experiments returns routes in which every model has a control and two arms.
func experiments(models int) *Routes {
	r := new(Routes)
	for i := range models {
		r.Models = append(r.Models, Model{Name: fmt.Sprint("m", i), Versions: []ModelVersion{{Version: "1", Weight: 120}, {Version: "2", Weight: 40}, {Version: "3", Weight: 40}}})
	}
	return r
}

func versionName(_ *Model, v *ModelVersion) string { return v.Version }

func BenchmarkFind(b *testing.B) {
	for _, models := range []int{1, 1000} {
		b.Run(fmt.Sprint(models, " models"), func(b *testing.B) {
			routes, targets := experiments(models), make([]uint64, 1024)
			for i := range targets {
				targets[i] = wire.Target(routes.Models[i%models].Name, "")
			}
			table := NewTable(routes, versionName)
			for shopper := uint64(0); b.Loop(); shopper++ {
				table.Find(targets[shopper%1024], shopper)
			}
		})
	}
}

func BenchmarkNewTableOf1000Models(b *testing.B) {
	routes := experiments(1000)
	b.ReportAllocs()
	for b.Loop() {
		NewTable(routes, versionName)
	}
}
