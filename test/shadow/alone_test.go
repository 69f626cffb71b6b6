package shadow_test

import (
	"testing"
	"time"
)

// The gateways then know of a version of the stage's model, and of none that callers may have.
func TestAPipelineWhoseStageHasOnlyItsShadowServingBringsNoGatewayDown(t *testing.T) {
	models := "{name: search, demand_qps: 0, versions: [{name: '2', shadow: 1}]}\npipelines: [{name: both, per_row: price, stages: [{model: search}], top_k: 5}]"
	play(t, models, func(c *cluster) {
		c.run(&model{version: "2", inputs: []string{"price"}}, 1)
		for _, call := range c.callers {
			if by, err := c.ask(call, c.draw("both", 1, "price")); err == nil {
				c.t.Errorf("%s answered", by)
			}
		}
		c.run(&model{version: "1", inputs: []string{"price"}}, 1)
		time.Sleep(time.Second)
		for _, call := range c.callers {
			if by, err := c.ask(call, c.draw("both", 1, "price")); by != "search/1" {
				c.t.Errorf("a caller had %q, %v", by, err)
			}
		}
	})
}
