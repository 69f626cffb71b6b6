package profile

import (
	"fmt"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
)

// YAML returns the text of a real model's catalog, which holds one measured type.
func YAML(c *catalog.Catalog) string {
	var b strings.Builder
	fmt.Fprintf(&b, "name: %q\nfeatures: %d\n", c.Name, c.Features)
	if c.Bytes != (catalog.Bytes{}) {
		fmt.Fprintf(&b, "row_bytes: %d\nrequest_bytes: %d\n", c.Bytes.Row, c.Bytes.Request)
	}
	b.WriteString("real: true\ntypes:\n")
	t := &c.Types[0]
	fmt.Fprintf(&b, "  - name: %q\n    usd_per_hour: %.6f\n    slots: %d\n", t.Name, t.Price.USD(), t.Slots)
	points := make([]string, len(t.Curve))
	for i, p := range t.Curve {
		points[i] = fmt.Sprintf("[%d, %.3f]", p.Products, 1000*max(p.Time, time.Microsecond).Seconds())
	}
	fmt.Fprintf(&b, "    curve: [%s]\n    noise_cv: %.3f\n", strings.Join(points, ", "), t.NoiseCV)
	if t.QueryTime > 0 {
		fmt.Fprintf(&b, "    query_time: %v\n", t.QueryTime.Round(100*time.Nanosecond))
	}
	if t.Whole {
		b.WriteString("    whole: true\n")
	}
	if t.SpeedSpread > 0 {
		fmt.Fprintf(&b, "    speed_spread: %.3f\n", t.SpeedSpread)
	}
	if k := t.Burst; k != nil {
		fmt.Fprintf(&b, "    burst: {sustained_share: %.3f, credit: %v, throttled_speed: %.3f}\n",
			k.SustainedShare, max(k.Credit.Round(time.Millisecond), time.Millisecond), k.ThrottledSpeed)
	}
	return b.String()
}
