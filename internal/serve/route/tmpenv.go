package route

import (
	"os"
	"strconv"
)

func envf(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}
func Envf(n string, d float64) float64 { return envf(n, d) }
