package controller

import (
	"cmp"
	"fmt"
	"math"

	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
)

// Every registrar remembers every ID, so the smallest one's memory bounds the rate of queries with IDs. That rate is the room.

// room returns it in IDs a second. Until this leader has heard from a registrar, any limit that was saved stands.
func (l *leader) room() float64 {
	return math.Ceil(cmp.Or(l.members.Room(), l.state.Rating.RegistrarsQPS, math.Inf(1)))
}

// checkRoom refuses a draft that raises the demand past the room.
func (l *leader) checkRoom(d *store.Draft) error {
	demand := d.Settings().WholeDemand()
	if math.Round(demand) <= max(l.room(), math.Ceil(d.Base.Settings.WholeDemand())) {
		return nil
	}
	return fmt.Errorf("the registrars have room for %.0f IDs a second, and a demand of %.0f needs %s", l.room(), demand, registrar.Needs(demand))
}
